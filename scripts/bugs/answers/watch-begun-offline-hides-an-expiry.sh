#!/bin/bash
# Promise (docs/scripting.md): `watch` gives files or an event for every delivery, except those received or ended "before it first watched DIR".
# A delivery waits for Bob. His watch is first started while his machine has no network, and the delivery expires meanwhile.
# Right: once online, `watch --once` tells `ended` and fails. CONTROL=1 sends the delivery just after the watch's start, not just before it.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
echo 1 >reel; send() { id=$(as alice send reel --to bob --expires 12s --json | field delivery) || exit 2; }
[ -n "$CONTROL" ] || { send; sleep 2; }
BATON_HOME=$N/users/bob unshare -n $B watch --from alice --out ingest >first 2>&1 & watch=$!
for _ in $(seq 50); do grep -q Watching first && break; sleep 0.1; done; grep -q Watching first || exit 2
[ -z "$CONTROL" ] || send
state() { as alice status $id --json | field state; }
[ $(state) = in_custody ] || exit 2
for _ in $(seq 240); do [ $(state) = expired ] && break; sleep 1; done; [ $(state) = expired ] || exit 2
kill $watch; wait $watch; cat first
as bob watch --from alice --out ingest --once >out 2>&1; code=$?; cat out
grep -q ended out && { echo "the watch tells that it has ended, and exits $code"; exit 0; }
echo "the delivery expired after the watch began, yet there are no files and no event, and --once exits $code"; exit 1
