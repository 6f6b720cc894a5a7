#!/bin/bash
# Promise (docs/reference.md, Run a send again): --again "makes a new delivery", which "does not go to people whom you added to the earlier delivery".
# Carol is added to an upload by mistake, and Alice stops it. She starts afresh with --again --to bob.
# Right: Carol gets nothing from that send, or it names her. CONTROL=1 lets the first upload finish.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
head -c 30M /dev/urandom >reel
if [ -n "$CONTROL" ]; then as alice send reel --to bob
else BATON_HOME=$N/users/alice timeout -s INT 3 $B send reel --to bob --limit 40Mbit; fi
as alice add $(as alice sent --json | field delivery) --to carol >/dev/null || exit 2
as alice send reel --to bob --again --json >out 2>err || exit 2; cat out err
as carol receive $(field delivery <out) --out in; code=$?
[ $code = 3 ] || grep -q carol out err && { echo "the new delivery is not for Carol, or the send names her"; exit 0; }; [ $code = 0 ] || exit 2
echo "send --to bob --again has finished the earlier delivery, and Carol has the file; nothing named her"; exit 1
