#!/bin/bash
# A share that has stopped answering is mounted in the working folder, beside the source (as ~/nas is). `baton send film --exclude '*/*.tmp'` needs nothing of it, and never gets past its scan.
# Commit 8591c22 sends the film. CONTROL=1 writes the pattern as '*.tmp'. Needs FUSE: the share is a mount that nobody serves.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film nas; echo film > film/cut.mov
exec 7<>/dev/fuse && mount -i -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 nas "$W/nas" || bad mount
pattern='*/*.tmp'; [ -n "${CONTROL:-}" ] && pattern='*.tmp'
BATON_HOME=$W/net/users/alice timeout -k 5 90 "$B" send film --exclude "$pattern" --to bob --timeout 20s >sent 2>err 7>&-; rc=$?
exec 7>&-; umount -l "$W/nas"
[ $rc = 0 ] && { echo "handed off"; exit 0; }; tail -2 err
echo "FAULT: exit $rc, for a share that is no part of the source"; exit 1
