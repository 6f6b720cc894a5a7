#!/bin/bash
# project/media is a link to a folder ON a drive, raid/show. After a send with --follow-links the drive is unmounted, and a script's `mkdir -p` makes raid/show beneath the mount point.
# A send to another house is "safe" with no media and no warning (S3; files: it refuses a source that "lies on or holds a folder whose drive is not mounted"). CONTROL=1 names the link as a path.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol,dave
mkdir project raid; mount -t tmpfs drive raid || fail mount
mkdir raid/show; echo edl > project/cut.edl; head -c 300000 /dev/urandom > raid/show/A001.mov; ln -s "$W/raid/show" project/media
what=(project --follow-links); [ -n "${CONTROL:-}" ] && what=(project/cut.edl project/media --name project)
as alice send "${what[@]}" --to bob --timeout 60s >/dev/null 2>&1; rc=$?; umount raid && [ $rc = 0 ] || fail "first send"
mkdir -p raid/show
as alice send "${what[@]}" --to carol --timeout 60s --json >sent 2>err; rc=$?
[ $rc = 5 ] && { echo "refused: $(grep -m1 drive err)"; exit 0; }; [ $rc = 0 ] || fail send; grep warning err
as carol receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || fail receive
echo "FAULT: the send exited 0 without the drive's files; carol signed for: $(cd out; find project | xargs)"; exit 1
