#!/bin/bash
# A project has the link media -> a drive's mount point. It is sent with --follow-links to one house, the drive is unmounted, and it is sent
# to another: that exits 0 with "safe to go offline" and an empty media folder, with no warning. S3; files: "It also refuses a source that lies on or holds
# a folder whose drive is not mounted, as far as an earlier transfer or /etc/fstab shows that". Right: exit 5. CONTROL=1 names the link as a path, and does not follow it.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; umount "$W/raid" 2>/dev/null; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir project raid; mount -t tmpfs drive raid || bad mount
echo edl > project/cut.edl; head -c 3000000 /dev/urandom > raid/A001.mov; ln -s "$W/raid" project/media
what=(project --follow-links); [ -n "${CONTROL:-}" ] && what=(project/cut.edl project/media --name project)
as alice send "${what[@]}" --to bob 2>/dev/null | head -1; [ "${PIPESTATUS[0]}" = 0 ] || bad "first send"
umount raid || bad umount
as alice send "${what[@]}" --to carol >sent 2>err; rc=$?
[ $rc = 5 ] && { echo "refused: $(grep -m1 drive err)"; exit 0; }; [ $rc = 0 ] || bad send
grep warning err; head -1 sent
as carol receive "$(awk '/^delivery/{print $2}' sent)" --out out >/dev/null 2>&1 || bad receive
echo "FAULT: the send exited 0 without the drive's files; carol signed for: $(cd out; find project | xargs)"; exit 1
