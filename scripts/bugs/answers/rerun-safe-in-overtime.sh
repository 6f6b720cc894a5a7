#!/bin/bash
# Plain use, true timers. A delivery has passed its --expires, and only Bob's slow download keeps it. Carol has not fetched it, so the sender runs the send again.
# That exits 0 with "safe", uploads nothing and gives no warning. Bob ends, the data is deleted, and Carol exits 3, well within the --expires of the rerun (C15, BR1).
# Right: the rerun fails or warns, or Carol gets the files, as she does if nobody is downloading (CONTROL=1): the rerun then makes a new delivery. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
head -c 9000000 /dev/urandom > film; send() { as alice send film --to bob,carol --expires 30s "$@"; }
first=$(send --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$first" ] || exit 2; began=$SECONDS
[ -n "$CONTROL" ] || { as bob receive $first --out slow --limit 180kB >/dev/null 2>&1 & slow=$!; }
sleep 42; [ -n "$CONTROL" ] || kill -0 $slow || exit 2
send >told 2>&1 || exit 0; began=$SECONDS; echo "at $(date +%T) the rerun says: $(tr '\n' ' ' <told | cut -c1-600)"
id=$(as alice sent --json 2>/dev/null | jq -rs 'max_by(.offered).delivery')
wait; sleep 3; ((SECONDS - began < 28)) || { echo "too slow"; exit 2; }
as carol receive $id --out out >said 2>&1; rc=$?
echo "$((SECONDS - began)) s later Carol's receive exits $rc; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] || grep -q warning told || exit 1
