#!/bin/bash
# A folder with a symlink to a master on a drive is sent with --follow-links, and the send is stopped. At the rerun the drive is not mounted, and an old file of that name lies
# beneath its mount point. The rerun cancels the unfinished upload, sends the old file and exits 0. That breaks S12 and S3.
# Right: it exits 5. Needs root, for a loop device. CONTROL=1 links to the master's folder instead.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob
export BATON_HOME=$W/net/users/alice
mkdir -p disk/reel film; echo "an old cut" > disk/reel/master.mov
truncate -s 128M img && mkfs.ext4 -q img && mount -o loop img disk || fail mount
mkdir disk/reel; head -c 60000000 /dev/urandom > disk/reel/master.mov
if [ "${CONTROL:-}" = 1 ]; then ln -s "$W/disk/reel" film; else ln -s "$W/disk/reel/master.mov" film; fi
"$B" send film --follow-links --to bob --limit 5MB >first 2>&1 & P=$!
sleep 3; kill -INT $P; wait $P; [ $? = 130 ] && grep -q ^delivery first || fail "the first send"
umount disk || fail umount
"$B" send film --follow-links --to bob --timeout 60s >said 2>&1; rc=$?; grep baton: said
[ $rc = 5 ] && exit 0; [ $rc = 0 ] || fail "the rerun: $rc"
echo "FAULT: with the drive away: $(grep Handed said)"; exit 1
