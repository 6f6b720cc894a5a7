#!/bin/bash
# Promise (changelog, GW7): an offline folder no longer brings back a backup's gateways.
# A gateway is removed after the backup. The folder is restored offline, and given the network's public file, as `network init` made it, with `network update`.
# Right: the folder still refuses to sign a list, or its list lacks the removed gateway. CONTROL=1 gives it a record node's file.
. "${BUGS:?}/prelude.sh"
offline() { unshare -n "$B" "$@"; }
up --relays 3 --time-scale 30
cp "$N/network.json" published.json
for i in 1 2; do "$B" gateway init --dir "$N/gateway-$i" --network published.json --addr 127.0.0.1:730$i --limit 100Mbit >card$i 2>/dev/null || fail "gateway init"; done
start gateway-1 --metrics 127.0.0.1:7401
"$B" network gateways --dir "$N" --add card1 >/dev/null 2>&1 || fail "gateways --add"
"$B" network backup --dir "$N" --out backup >/dev/null || fail backup
"$B" network gateways --dir "$N" --remove 127.0.0.1:7301 >/dev/null 2>&1 || fail "gateways --remove"
stop gateway-1
offline network restore --dir root --from backup >/dev/null 2>&1 || fail restore
file=published.json; ! control || file=$N/record-1/identity/network.json
offline network update "$file" --dir root || fail "network update"
offline network gateways --dir root --add card2 || { echo "the folder refuses"; exit 0; }
"$B" network update root/network.json --dir "$N/gateway-2" >/dev/null || fail "the gateway refuses the list"
start gateway-2 --metrics 127.0.0.1:7402; await '[ "$(get 7402/healthz)" = ok ]'
start gateway-1 --metrics 127.0.0.1:7401
within 20 '[ "$(get 7401/healthz)" = ok ]'
count=$("$B" network status --dir "$N/record-1" --json 2>/dev/null | head -n 1 | jq '.gateways | length')
echo "a record node lists $count gateways, and the removed one says: $(get 7401/healthz)"
[ "$count" = 1 ]
