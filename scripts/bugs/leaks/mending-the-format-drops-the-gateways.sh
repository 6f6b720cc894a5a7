#!/bin/bash
# Promise (GW7, O11): a removed gateway is refused.
# The record nodes of a network that began with format 3 run f6dab36, which drops the format from their files. A gateway is removed while it is off.
# The nodes are upgraded together. Each starts by the manual's line, with --network and the file that `network init` made.
# Right: the removed gateway stays refused. CONTROL=1 has the nodes begin with this program.
. "${BUGS:?}/prelude.sh"
theirs=${BATON_F6DAB36:?}; control && theirs=$B
for i in 0 1 2 3 4; do "$B" record init --dir "$N/record-$i" --addr "127.0.0.1:700$i" >"card$i" 2>/dev/null || fail "record init"; done
"$B" network init --dir "$N" --private card? >/dev/null 2>&1 || fail "network init"
cp "$N/network.json" published.json
serving() { network 'all(.records[]; .stage == "serving")' || fail "the nodes don't serve"; }
for i in 0 1 2 3 4; do B=$theirs start record-$i --network published.json; done; serving
"$B" gateway init --dir "$N/gateway-1" --network published.json --addr 127.0.0.1:7301 --limit 100Mbit >card 2>/dev/null || fail "gateway init"
start gateway-1 --metrics 127.0.0.1:7401
"$B" network gateways --dir "$N" --add card >log 2>&1 || fail "gateways --add: $(cat log)"
await '[ "$(get 7401/healthz)" = ok ]'; stop gateway-1
"$B" network gateways --dir "$N" --remove 127.0.0.1:7301 >log 2>&1 || fail "gateways --remove: $(cat log)"
lists() { grep -l '"gateways"' "$N"/record-?/identity/network.json | wc -l; }
before=$(lists)
stop record-{0..4}; for i in 0 1 2 3 4; do start record-$i --network published.json; done; serving
echo "nodes with a list of gateways: $before before the upgrade, $(lists) after"
start gateway-1 --metrics 127.0.0.1:7401
within 25 '[ "$(get 7401/healthz)" = ok ]'; back=$?
echo "the removed gateway says: $(get 7401/healthz); the operator's status lists $("$B" network status --dir "$N" --json 2>/dev/null | head -n 1 | jq '.gateways | length')"
((back != 0))
