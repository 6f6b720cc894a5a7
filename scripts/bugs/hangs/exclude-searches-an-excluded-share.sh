#!/bin/bash
# A share that has stopped answering is mounted inside a folder of the source that is left out: --exclude mounts --exclude '**/cache/*.tmp' (the manual's pattern).
# The send never gets past its scan. Commit 8591c22 sends the film. CONTROL=1 writes the second pattern as '*.tmp'. LINK=1: the share is outside, behind a link, with --keep-links. Needs FUSE.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
nas=$W/film/mounts/nas; how=(--exclude mounts ${FOLLOW:+--follow-links}); [ -n "${LINK:-}" ] && nas=$W/other/nas how=(--keep-links)
mkdir -p film "$nas"; echo film > film/cut.mov; [ -z "${LINK:-}" ] || ln -s "$nas/stock" film/stock
exec 7<>/dev/fuse && mount -i -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 nas "$nas" || bad mount
pattern='**/cache/*.tmp'; [ -n "${CONTROL:-}" ] && pattern='*.tmp'
BATON_HOME=$W/net/users/alice timeout -k 1 "${WAIT:-60}" "$B" send film "${how[@]}" --exclude "$pattern" --to bob --timeout 8s >sent 2>err 7>&-; rc=$?
exec 7>&-; umount -l "$nas"
[ $rc = 0 ] && { echo "handed off"; exit 0; }; tail -2 err
echo "FAULT: exit $rc, for a share that is not sent"; exit 1
