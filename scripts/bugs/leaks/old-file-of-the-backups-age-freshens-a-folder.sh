#!/usr/bin/env bash
# Promise (changelog): an offline folder no longer brings back a backup's gateways.
# A gateway is removed after the backup. The folder is restored offline, and given a copy of the network's file from the day of the backup.
# Right: the folder still refuses to sign a list, or its list lacks the removed gateway. CONTROL=1 gives it the present file.
. "${BUGS:?}/prelude.sh"
offline() { unshare -n "$B" "$@"; }
up --relays 3
for i in 1 2; do "$B" gateway init --dir "$N/gateway-$i" --network "$N/network.json" --addr 127.0.0.1:730$i --limit 100Mbit >card$i 2>/dev/null || fail "gateway init"; done
start gateway-1
"$B" network gateways --dir "$N" --add card1 >/dev/null 2>&1 || fail "gateways --add"
"$B" network backup --dir "$N" --out backup >/dev/null || fail backup
cp "$N/network.json" given.json
"$B" network gateways --dir "$N" --remove 127.0.0.1:7301 >/dev/null 2>&1 || fail "gateways --remove"
control && cp "$N/network.json" given.json
offline network restore --dir root --from backup >/dev/null 2>&1 || fail restore
offline network update given.json --dir root || fail "network update"
offline network gateways --dir root --add card2 >list 2>&1 || { echo "the folder refuses"; exit 0; }
grep -q 127.0.0.1:7302 list || fail "no list is shown: $(cat list)"
grep -q 127.0.0.1:7301 list && { echo "the signed list has the removed gateway"; exit 1; }
echo "the signed list lacks the removed gateway"
