#!/bin/bash
# A share that has stopped answering is mounted at film/mounts/nas. The sender leaves it out as the shell completes it: --exclude film/mounts/nas/
# The send exits 75. Right: it is handed off, as with CONTROL=1 (no last slash). Needs FUSE.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
nas=$W/film/mounts/nas; mkdir -p "$nas"; echo film > film/cut.mov
exec 7<>/dev/fuse && mount -i -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 nas "$nas" || bad mount
pattern=film/mounts/nas/; [ -z "${CONTROL:-}" ] || pattern=${pattern%/}
BATON_HOME=$W/net/users/alice timeout -k 1 60 "$B" send film --exclude "$pattern" --to bob --timeout 10s >sent 2>err 7>&-; rc=$?
exec 7>&-; umount -l "$nas"
[ $rc = 0 ] && { echo "handed off"; exit 0; }; tail -2 err
echo "FAULT: exit $rc, for a share that is not sent"; exit 1
