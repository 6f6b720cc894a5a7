#!/bin/bash
# The documented upgrade: all record nodes are new, and the volunteers' relays still run da7122e. Those refuse a record node's census, so `network status`
# and the metric behind the paging alert call every sound delivery unknown ("may be lost: relays do not answer"), and a true loss is not told from them
# (G2, O16, C8). Right: the operator sees 0 unknown, and then 1 lost, as the sender does. CONTROL=1 upgrades the relays too. Needs jq.
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $NEW dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
ask() { BATON_HOME=$N/users/alice $NEW "$@" --json 2>/dev/null | tail -1; }
upgrade() {
	pid=$(jq -r ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json); kill $pid; while [ -e /proc/$pid/exe ]; do sleep .1; done; sleep .3
	$NEW ${1%-*} run --dir $N/$1 >>$N/$1/node.log 2>&1 & sleep 2
}
seen() { ask network status | jq -r '"\(.unknown_deliveries // 0) unknown, \(.lost_deliveries // 0) lost"'; }
await() { for try in {1..35}; do now=$(seen); [ "$now" = "$1" ] && return; sleep 1; done; false; }
$OLD dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2
for i in 0 1 2; do head -c 1000000 /dev/urandom >f$i; id=$(BATON_HOME=$N/users/alice $OLD send f$i --to bob --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; done
for i in 0 1 2 3 4; do upgrade record-$i; done; [ -z "$CONTROL" ] || for i in 0 1 2 3; do upgrade relay-$i; done
sleep 10; await "0 unknown, 0 lost"; sound=$?; echo "three sound deliveries: the sender sees $(ask status $id | jq -r .custody), the operator $now"
rm $N/relay-*/store/lots/$id-*.lot; sleep 10
await "0 unknown, 1 lost"; lost=$?; echo "one of them is wiped: the sender sees $(ask status $id | jq -r .custody), the operator $now"
[ $sound = 0 ] && [ $lost = 0 ]
