#!/bin/bash
# Bob receives onto an rclone mount that has room and takes other programs' files. The receive exits 5 before the download. Right: he has the files.
# CONTROL=1 receives into the folder behind the mount. CACHE=full sets rclone's --vfs-cache-mode. Needs FUSE, jq and rclone, which CI does not install.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; umount -l "$W/drive" 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
command -v rclone >/dev/null || bad "no rclone"
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
mkdir film store drive; head -c 3000000 /dev/urandom > film/cut.mov
rclone mount store drive --config /dev/null --cache-dir cache --vfs-cache-mode "${CACHE:-off}" 2>rclone.log &
until mountpoint -q drive; do [ $SECONDS -lt 60 ] || bad mount; sleep 0.2; done; echo mine > drive/notes || bad write
id=$(as alice send film --to bob --timeout 60s --json 2>/dev/null | jq -r .delivery); [ -n "$id" ] || bad send
out=drive; [ -z "${CONTROL:-}" ] || out=store
as bob receive "$id" --out $out --timeout 60s >/dev/null 2>err; rc=$?
[ $rc = 0 ] && cmp film/cut.mov $out/film/cut.mov && { echo "Bob has the files"; exit 0; }
echo "FAULT: exit $rc: $(grep -m 1 '^baton:' err)"; exit 1
