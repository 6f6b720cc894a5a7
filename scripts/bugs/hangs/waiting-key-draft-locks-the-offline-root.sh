#!/bin/bash
# Promise (O12, GW8, and the changelog's upgrade table): the root key can stay offline; after `change --new-key` one `network update` lets it sign again.
# The offline machine signs `change --new-key`. The draft waits for approvals. The operator must remove a gateway, and follows the refusal's hint.
# Right: after `network update` with a record node's present file the removal is signed, or the refusal no longer advises that same step.
# CONTROL=1 has the nodes approve the draft first.
. "${BUGS:?}/prelude.sh"
offline() { unshare -n "$B" "$@"; }
up --relays 3 --time-scale 30
"$B" gateway init --dir "$N/gateway-1" --network "$N/network.json" --addr 127.0.0.1:7301 --limit 100Mbit >card 2>/dev/null || fail "gateway init"
start gateway-1
"$B" network gateways --dir "$N" --add card >/dev/null 2>&1 || fail "gateways --add"
"$B" network backup --dir "$N" --out backup >/dev/null && "$B" network restore --dir root --from backup >/dev/null 2>&1 || fail "moving the root key"
offline network change --dir root --new-key >/dev/null || fail "network change"
if control; then
  for dir in "$N"/record-?; do "$B" record approve --dir "$dir" root/next.json >/dev/null || fail approve; done
  await '"$B" network status --dir "$N/record-1" --json 2>/dev/null | head -n 1 | jq -c "[.epoch, .records_up]" | grep -qxF "[1,5]"'
fi
offline network update "$N/record-1/identity/network.json" --dir root || fail "network update"
offline network gateways --dir root --remove 127.0.0.1:7301 >said 2>&1; removed=$?
offline network invite --dir root --user zoe >/dev/null 2>>said; invited=$?
cat said
echo "after network update: gateways --remove exits $removed, invite exits $invited"
((removed == 0 && invited == 0)) || ! grep -q 'network update FILE' said
