#!/bin/bash
# Promise (docs/operators.md): `withdraw` "exits with 2 until the relay has drained". Only a relay "that drained before most record nodes were replaced" needs --undrained.
# A relay drains while one record node is off, and its volunteer deletes it. Later another record node is restored from its backup.
# Right: `withdraw` exits 0 at the first try. CONTROL=1 leaves the restore out. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
await() { for _ in $(seq 60); do $B network status --dir $N --json 2>/dev/null | jq -es ".[0]|$1" >/dev/null && return; sleep .5; done; return 1; }
stop() { local p=$(jq -r ".nodes[$1].pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .5; }
start() { $B record run --dir $N/record-$1 >log$1 2>&1 & await '.records_up == 5' || exit 2; }
$B dev up --dir $N --relays 7 --time-scale 20 >/dev/null && $B record backup --dir $N/record-1 --out backup >/dev/null || exit 2
stop 0; for i in 0 1 2; do $B relay drain --dir $N/relay-$i --timeout 60s 2>/dev/null || exit 2; done; sleep 3; start 0
[ -n "$CONTROL" ] || { stop 1; rm -r $N/record-1; $B record restore --dir $N/record-1 --from backup >/dev/null || exit 2; start 1; }
sleep 15 # five scaled minutes, for the nodes to catch up
refused=0; for i in 0 1 2; do $B network withdraw --dir $N volunteer-$i || ((++refused)); done
echo "withdraw refuses $refused of 3 drained relays"; ((refused == 0))
