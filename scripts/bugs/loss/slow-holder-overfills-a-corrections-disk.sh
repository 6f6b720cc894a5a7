#!/bin/bash
# docs/versions.md, docs/files.md: a recipient who never had the first version gets all of the second, and too little space fails before the download.
# The corrected film only has a longer header, so each piece is made of two borrowed ones. Carol has 84 MiB free for its 70 MB, and one holder pauses.
# Right: she gets it, as when no holder pauses (CONTROL=1). Needs jq, and root for a tmpfs.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as alice send reel "$@" --json 2>>log | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol
mkdir reel disk; head -c 70000000 /dev/urandom >film; cp film reel
v1=$(send --to bob --copies 1) && { echo "a longer header"; cat film; } >reel/film && v2=$(send --replaces $v1 --to bob,carol) || exit 2
mount -t tmpfs -o size=84m none disk || exit 2
slow=$(pgrep -f "$N/relay-1") || exit 2
[ -n "$CONTROL" ] || { kill -STOP $slow; { sleep 8; kill -CONT $slow; } & }
as carol receive $v2 --out disk/in >out 2>&1 && cmp reel/film disk/in/reel/film && { echo "the correction arrives"; exit 0; }
tail -3 out; grep -q 'no space left on device' out || exit 2
echo "the space check passes, but the scratch file fills the disk"; exit 1
