#!/bin/bash
# No faults. Carol is added to an upload, which is then stopped. A file changes, so the rerun cancels it and makes a new delivery for the command's
# recipients, with no word that Carol is not among them. Right: it names her. CONTROL=1 changes no file, and she stays. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
export BATON_HOME=$N/users/alice; head -c 6000000 /dev/urandom > film
$B send film --to bob --limit 50kB >/dev/null 2>&1 & send=$!
for _ in $(seq 200); do id=$($B sent --json 2>/dev/null | jq -r 'select(.recipients|length > 0).delivery'); [ -n "$id" ] && break; sleep .1; done
$B add "$id" --to carol --timeout 60s >/dev/null 2>&1 || exit 2
kill $send; wait $send; [ -n "$CONTROL" ] || echo more >> film
id=$($B send film --to bob --json --timeout 60s 2>said | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
grep '^baton:' said
[ "$($B status $id --json | jq '.recipients|length')" = 2 ] || grep -q '^baton:.*carol' said
