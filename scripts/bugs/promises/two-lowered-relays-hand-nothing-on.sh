#!/bin/bash
# Promise (docs/volunteers.md, --capacity): "If you lower it, the relay hands the excess on ... It keeps what no other relay can take."
# Three relays hold a delivery, and a fourth is empty, with ample room. Two of the volunteers lower their capacity by a quarter.
# Right: at least one hands its excess on, as when only one lowers it (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; done; for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); await "ended $p"; done; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
lots() { for i; do ls $N/relay-$i/store/lots; done | grep -c '\.lot$'; }
up --relays 4 --time-scale 120
stop 3; listed 3; head -c 30000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop 0 1; for i in 0 $([ -n "$CONTROL" ] || echo 1); do $B relay set --dir $N/relay-$i --capacity 26MB || exit 2; done
start 0 1 3; listed 4; before=$(lots 0 1)
for _ in $(seq 60); do sleep 1; (($(lots 0 1) < before)) && { echo "the excess is handed on"; exit 0; }; done
$B relay status --dir $N/relay-0; as alice custody $id
echo "after two scaled hours both keep all $before lots, and the relay with room has $(lots 3)"; exit 1
