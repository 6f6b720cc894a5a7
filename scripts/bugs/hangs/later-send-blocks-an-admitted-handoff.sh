#!/bin/bash
# No faults and no burst. Of five volunteers, one gives less space than the others. On the empty network Alice is admitted with 1 MB and --copies 5. While she uploads, Carol sends
# 30 MB with the default copies, and is admitted beside her. Alice's lots are then all signed for, and her handoff waits for as long as Carol's delivery lives: "the room for
# this upload has gone to others ... there is room for 0 B", with the relays four fifths empty. Right: she is handed off. CONTROL=1 lets Carol send the same after her. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -CONT $alice; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
$B dev up --dir $N --relays 5 --capacity 150MB --users alice,bob,carol >/dev/null && $B dev down --dir $N >/dev/null || exit 2
$B relay set --dir $N/relay-0 --capacity 20MB >/dev/null && $B dev up --dir $N >/dev/null || exit 2
head -c 1000000 /dev/urandom > small; head -c 30000000 /dev/urandom > large; sleep 5
BATON_HOME=$N/users/alice $B send small --to bob --copies 5 --limit 300kB --timeout 40s >/dev/null 2>said & alice=$!
for _ in $(seq 200); do id=$(as alice sent --json 2>/dev/null | jq -r .delivery); [ -n "$id" ] && break; sleep .1; done; [ -n "$id" ] || exit 2
[ -z "$CONTROL" ] || { wait $alice; rc=$?; }
as carol send large --to bob --timeout 60s >/dev/null 2>carol || { tail -2 carol; exit 2; }
[ -n "$CONTROL" ] || { [ "$(as alice status $id --json | jq -r .state)" = uploading ] || exit 2; wait $alice; rc=$?; }
$B network status --dir $N | grep -E '^Space'
echo "Alice's send: exit $rc; $(grep -v hint said | tail -1 | cut -c1-300)"
[ $rc = 0 ] || { grep -q 'gone to others' said && exit 1; exit 2; }
