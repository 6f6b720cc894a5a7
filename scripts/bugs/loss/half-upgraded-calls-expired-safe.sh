#!/bin/bash
# No faults, true timers. Two record nodes of five have been upgraded from da7122e. A delivery passes its --expires unreceived: the three old nodes vote to release it,
# and neither version can get a fourth vote. The sender runs the send again, which exits 0 with "safe". When the other nodes are upgraded the data is deleted at once (BR1, C15).
# Right: Bob gets what was called safe, as he does if all five are upgraded before the expiry (CONTROL=1): the rerun then makes a new delivery. Needs jq.
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $OLD dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 ${USERS:-$OLD} "${@:2}" --timeout 30s; }
upgrade() { for i; do
	p=$(jq -r ".nodes[]|select(.name==\"record-$i\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .3
	$NEW record run --dir $N/record-$i >log$i 2>&1 &
	for _ in $(seq 300); do grep -q 'caught up' log$i && break; sleep .1; done
done; }
$OLD dev up --dir $N --relays 3 --users alice,bob >/dev/null || exit 2
if [ -z "$CONTROL" ]; then upgrade 0 1; late="2 3 4"; else upgrade 0 1 2 3 4; fi
head -c 1000000 /dev/urandom > film; echo a > other
send() { as alice send film --to bob --expires 40s --json 2>said | tail -1; }
first=$(send | jq -r 'select(.safe).delivery'); [ -n "$first" ] || exit 2
gone=$(as alice send other --to bob --json 2>/dev/null | jq -r .delivery); as alice cancel $gone >/dev/null 2>&1 || exit 2
sleep 60
echo "a minute after its cancel: $(as alice status $gone --json | jq -c '{state,released}'); 20 s after its expiry: $(as alice status $first --json | jq -c '{state,released,custody}')"
send > told; id=$(jq -r 'select(.safe).delivery' told); began=$SECONDS
echo "the rerun: $(jq -c '{safe,repeated}' told) $(grep warning said | cut -c1-160)"; [ -n "$id" ] || exit 0
upgrade $late; sleep 8; ((SECONDS - began < 35)) || { echo "too slow"; exit 2; }
as bob receive $id --out out >said 2>&1; rc=$?
echo "$((SECONDS - began)) s after \"safe\" with --expires 40s, Bob's receive exits $rc; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] && cmp film out/film || exit 1
