#!/bin/bash
# A project has the link media -> a drive's mount point. It is sent with --follow-links to one house, the drive is unmounted, and it is sent
# to another: that exits 0 with "safe to go offline" and an empty media folder, with no warning. S3; files: "It also refuses a source that lies on or holds
# a folder whose drive is not mounted, as far as an earlier transfer or /etc/fstab shows that". Right: exit 5. CONTROL=1 names the link as a path, and does not follow it.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --users alice,bob,carol
mkdir project raid; mount -t tmpfs drive raid || fail mount
echo edl > project/cut.edl; head -c 3000000 /dev/urandom > raid/A001.mov; ln -s "$W/raid" project/media
what=(project --follow-links); [ -n "${CONTROL:-}" ] && what=(project/cut.edl project/media --name project)
as alice send "${what[@]}" --to bob 2>/dev/null | head -1; [ "${PIPESTATUS[0]}" = 0 ] || fail "first send"
umount raid || fail umount
as alice send "${what[@]}" --to carol >sent 2>err; rc=$?
[ $rc = 5 ] && { echo "refused: $(grep -m1 drive err)"; exit 0; }; [ $rc = 0 ] || fail send
grep warning err; head -1 sent
as carol receive "$(awk '/^delivery/{print $2}' sent)" --out out >/dev/null 2>&1 || fail receive
echo "FAULT: the send exited 0 without the drive's files; carol signed for: $(cd out; find project | xargs)"; exit 1
