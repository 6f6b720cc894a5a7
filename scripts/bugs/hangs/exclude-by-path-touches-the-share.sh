#!/bin/bash
# A share that has stopped answering is mounted at film/mounts/nas, and the sender leaves it out by its path in the package: --exclude mounts/nas.
# The send exits 75. Right: it is handed off, as with CONTROL=1 (--exclude nas). STAR=1: --exclude nas --exclude '**/*/*.tmp'. Needs FUSE.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
nas=$W/film/mounts/nas; mkdir -p "$nas"; echo film > film/cut.mov
exec 7<>/dev/fuse && mount -i -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 nas "$nas" || bad mount
how=(--exclude "${PATTERN:-mounts/nas}"); [ -z "${STAR:-}" ] || how=(--exclude nas --exclude '**/*/*.tmp'); [ -z "${CONTROL:-}" ] || how=(--exclude nas)
BATON_HOME=$W/net/users/alice timeout -k 1 90 "$B" send film "${how[@]}" --to bob --timeout 20s >sent 2>err 7>&-; rc=$?
exec 7>&-; umount -l "$nas"
[ $rc = 0 ] && { echo "handed off"; exit 0; }; tail -2 err
echo "FAULT: exit $rc, for a share that is not sent"; exit 1
