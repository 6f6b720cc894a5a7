#!/bin/bash
# Four record nodes of five have been upgraded from da7122e, and one of the four is down. No release completes, so the old program's rerun calls an expired delivery safe,
# which is deleted when the node is back, or (WAY=upgrade) the last is upgraded (BR1, C15). Right: the rerun makes a new delivery, and the old ones are released. Needs jq.
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $OLD dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 ${USERS:-$OLD} "${@:2}" --timeout 30s; }
stop() { p=$(jq -r ".nodes[]|select(.name==\"record-$1\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .3; }
start() { $NEW record run --dir $N/record-$1 >log$1 2>&1 & for _ in $(seq 300); do grep -q 'caught up' log$1 && return; sleep .1; done; exit 2; }
released() { for d; do as alice status $d --json | jq '.released == true'; done | xargs; }
$OLD dev up --dir $N --relays 3 --users alice,bob >/dev/null || exit 2
for i in 0 1 2 3; do stop $i; start $i; done; kill $!; wait $!
head -c 1000000 /dev/urandom > film; echo a > other
send() { as alice send film --to bob --expires 40s --json 2>said | tail -1; }
first=$(send | jq -r 'select(.safe).delivery'); [ -n "$first" ] || exit 1
gone=$(as alice send other --to bob --json 2>/dev/null | jq -r .delivery); as alice cancel $gone >/dev/null 2>&1 || exit 1
sleep 60; echo "released after a minute: $(released $first $gone)"
send > told; id=$(jq -r 'select(.safe).delivery' told); began=$SECONDS
echo "the rerun: $(jq -c '{safe,repeated}' told) $(grep -m1 -E 'warning|^baton:' said | cut -c1-160)"
if [ "$WAY" = upgrade ]; then stop 4; start 4; else start 3; fi
until [ "$(released $first $gone)" = "true true" ]; do ((SECONDS - began < 90)) || { echo "no release"; exit 1; }; sleep 1; done
echo "both are released after $((SECONDS - began)) s"; [ "$id" != "$first" ] || { echo "the rerun called the expired one safe"; exit 1; }
