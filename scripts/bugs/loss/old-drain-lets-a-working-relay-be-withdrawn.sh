#!/bin/bash
# Promise (docs/operators.md): `withdraw` "exits with 2 until the relay has drained, also if the relay is switched off".
# A relay drains. Its volunteer comes back while one record node is off, takes a delivery's only copy, and switches off for the night.
# The node returns, and another is restored from a snapshot of its disk. Right: `withdraw` refuses. CONTROL=1 leaves the restore out. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
await() { for _ in $(seq 120); do $B network status --dir $N --json 2>/dev/null | jq -es ".[0]|$1" >/dev/null && return; sleep .5; done; echo "never: $1"; exit 2; }
gone() { local p=$(jq ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json); $2 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .5; }
start() { $B record run --dir $N/record-$1 >log$1 2>&1 & await '.records_up == 5'; }
$B dev up --dir $N --relays 2 --time-scale 20 >/dev/null && $B relay drain --dir $N/relay-0 --timeout 60s 2>/dev/null || exit 2
gone relay-0 :; sleep 10; gone record-1 kill; cp -a $N/record-1 snapshot; start 1; one=$!
gone record-0 kill; gone relay-1 kill; await '.relays_up == 0'
$B relay drain --dir $N/relay-0 --cancel; $B relay run --dir $N/relay-0 >log 2>&1 & relay=$!
await '.relays_up == 1'; head -c 3000000 /dev/urandom >film
id=$(as alice send film --to bob --copies 1 --timeout 60s --json | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
kill $relay; wait $relay; start 0
[ -n "$CONTROL" ] || { kill $one; wait $one; rm -r $N/record-1; mv snapshot $N/record-1; start 1; }
sleep 5
for _ in $(seq 10); do $B network withdraw --dir $N volunteer-0; code=$?; ((code == 2)) || break; done
((code == 2)) && { echo "withdraw refuses"; exit 0; }; ((code == 0)) || exit 2
$B relay run --dir $N/relay-0 >log 2>&1 &
await '.relays_up == 0'; sleep 10; as bob receive $id --out got --timeout 20s && exit 2
echo "withdraw took an old drain for the relay's last word, and the delivery is lost"; exit 1
