#!/bin/bash
# /etc/fstab has a drive at raid, which is not mounted. Beneath the mount point lies a folder film, left from a day when it was not mounted either. `send raid/film` hands that off, with no warning.
# HOW=holds: the source holds the mount point, which has only a .DS_Store. S3; files: it "refuses a source that lies on or holds a folder whose drive is not mounted, as far as ... /etc/fstab shows that".
# Right: exit 5. CONTROL=1 leaves the mount point empty, and sends the folder around it.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob
mkdir -p job/raid; echo edl > job/cut.edl; echo "LABEL=raid $W/job/raid xfs defaults,nofail 0 2" > fstab; mount --bind fstab /etc/fstab || fail fstab
if [ -n "${CONTROL:-}" ]; then what=job; elif [ "${HOW:-}" = holds ]; then what=job; echo x > job/raid/.DS_Store
else what=job/raid/film; mkdir $what; echo "an old render's log" > $what/render.log; fi
BATON_HOME=$W/net/users/alice "$B" send $what --to bob --timeout 60s >sent 2>err; rc=$?
[ $rc = 5 ] && { echo "refused: $(grep -m1 drive err)"; exit 0; }; [ $rc = 0 ] || fail send
grep warning err; echo "FAULT: with the drive of fstab missing: $(head -1 sent)"; exit 1
