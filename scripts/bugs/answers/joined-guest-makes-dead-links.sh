#!/bin/bash
# Promise: a link that `send` prints can be received. The fix for B7 means to keep a network working whose operator has edited its name.
# Gina receives by a link. The operator renames the network in its files. Gina joins with a fresh invite, and sends by a link.
# Right: a stranger can receive it. CONTROL=1 has Gina use no link before she joins.
. "${BUGS:?}/prelude.sh"
up --relays 3 --time-scale 30
rnd 100000 film
linkin() { grep -o 'baton-link-[A-Za-z0-9._-]*' | head -n 1; }
if ! control; then
  link=$(as alice send film --to-link gina --timeout 90s 2>send.log | linkin); [ -n "$link" ] || fail "send: $(cat send.log)"
  BATON_HOME=$W/gina "$B" receive "$link" --out got --timeout 90s >/dev/null 2>log || fail "receive: $(cat log)"
fi
stop record-{0..4} relay-{0..2}
for file in "$N/network.json" "$N"/re*-?/identity/network.json; do jq '.name = "Larkspur"' "$file" >edited && cat edited >"$file" || fail edit; done
for name in record-{0..4} relay-{0..2}; do start $name; done
network '.records_up == 5 and .relays_up == 3' || fail "no network"
"$B" network invite --dir "$N" --user gina >invite 2>log || fail "invite: $(cat log)"
BATON_HOME=$W/gina "$B" join invite --timeout 60s || fail join
rnd 100000 cut
link=$(BATON_HOME=$W/gina "$B" send cut --to-link hal --timeout 90s 2>send.log | linkin); [ -n "$link" ] || fail "Gina's send: $(cat send.log)"
BATON_HOME=$W/hal "$B" receive "$link" --out back --timeout 20s; code=$?
echo "the receive of Gina's link exits $code"
((code == 0))
