#!/bin/bash
# Under commit da7122e a change gives three running record nodes addresses at which nothing answers, and takes effect. The nodes are upgraded.
# Right: the change that puts the addresses right takes effect, and the delivery arrives (O11). CONTROL=1 gives one node a wrong address.
. "${BUGS:?}/prelude.sh"
OLD=${BATON_DA7122E:?set BATON_DA7122E to that release}
approve(){ for i in 0 1 2 3 4; do "$1" record approve --dir net/record-$i net/next.json "${@:2}" >said 2>&1 || fail "approve $i with $1: $(tail -n 1 said)"; done; }
"$OLD" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || fail "dev up"
echo film > film; D=$(BATON_HOME=net/users/alice "$OLD" send film --to bob --timeout 60s --json 2>/dev/null | jq -r .delivery); [ -n "$D" ] || fail send
NODES="0 1 2"; [ -n "${CONTROL:-}" ] && NODES=0 # the trigger
WRONG= RIGHT=
for i in $NODES; do WRONG+=" --add $(node record-$i id)@127.0.0.1:900$i"; RIGHT+=" --add $(node record-$i id)@$(node record-$i addr)"; done
"$OLD" network change --dir net $WRONG >/dev/null || fail change; approve "$OLD"
until [ "$(grep -l 'in an epoch" epoch=1' net/record-*/node.log | wc -l)" -ge 3 ]; do [ $SECONDS -lt 90 ] || fail "the mistake took no effect"; sleep .5; done
for i in 0 1 2 3 4; do p=$(node record-$i pid); kill "$p"; await "ended $p"; done
for i in 0 1 2 3 4; do "$B" record run --dir net/record-$i >>net/record-$i/node.log 2>&1 & disown; done
"$B" network change --dir net --network net/record-4/identity/network.json $RIGHT >/dev/null || fail "second change"; approve "$B" --rescue
BATON_HOME=net/users/bob "$B" receive "$D" --out got --timeout 90s >/dev/null 2>&1 && cmp film got/film && { echo "right: the delivery has arrived"; exit 0; }
"$B" network status --dir net 2>&1 | cut -c1-150; echo "FAULT: all five nodes run, and no change brings the network back"; exit 1
