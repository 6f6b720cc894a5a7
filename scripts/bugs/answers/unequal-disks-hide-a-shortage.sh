#!/bin/bash
# Promise (docs/operators.md): `network status` says when room is missing. Three volunteers hold a delivery, and one lowers its
# capacity to a third of a copy. The other two have room to spare, but neither can hold a lot twice.
# Right: room is missing, as when all three lower theirs (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 3 --capacity 100MB
rnd 6000000 film; send film --to bob >/dev/null || fail send
control && lowered=(0 1 2) || lowered=(0)
for i in "${lowered[@]}"; do
  stop relay-$i; "$B" relay set --dir "$N/relay-$i" --capacity 2MB >/dev/null 2>&1 || fail "relay set"; start relay-$i
done
network "[.relays[] | select(.capacity == 2e6)] | length == ${#lowered[@]}" || fail "the roster has the old capacity"
network '.room.missing > 0' 10 || { echo "two thirds of the lots have no room for a third copy, and none is said to be missing"; exit 1; }
