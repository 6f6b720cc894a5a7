#!/bin/bash
# Promise (O2, docs/volunteers.md): "Before its hours or its monthly limit run out, the relay copies its lots to other relays."
# A volunteer sees her traffic, sets a monthly limit below it (or, with HOURS=1, night hours by day), and restarts, as the manual says.
# Her relay has the only copy of a delivery, and three relays are empty.
# Right: the lots are handed on, or `relay set` says that they won't be. CONTROL=1 sets a limit that is nearly used up, but not quite.
. "${BUGS:?}/prelude.sh"
up --relays 1 --time-scale 30 --users alice,bob,carol
rnd 45000000 film
id=$(send film --to bob --to carol --copies 1 --timeout 90s) || fail send
as bob receive "$id" --out got --timeout 90s >/dev/null 2>&1 || fail receive
"$B" dev add --dir "$N" --relays 3 >/dev/null || fail "dev add"
relay '.month_bytes > 100e6' || fail "too little traffic"
stop relay-0
terms=(--monthly-limit 100MB)
[ -z "${HOURS:-}" ] || terms=(--hours "$(date -d '+6 hours' +%H)-$(date -d '+16 hours' +%H)")
! control || terms=(--monthly-limit 168MB)
"$B" relay set --dir "$R" "${terms[@]}" >said 2>&1; code=$?; cat said
((code == 0)) && ! grep -qi -e warning -e '\brest' said || { echo "relay set refuses or warns"; exit 0; }
start relay-0; relay '.resting != null and .resting != ""' || fail "no rest"
grep -E 'handing|resting' relay-0.log
sleep 5
as carol receive "$id" --out got2 --timeout 30s >/dev/null 2>&1 && { echo "the lots were handed on"; exit 0; }
echo "relay set said nothing, the relay rests with its lots, and the delivery is $(ask alice custody "$id" | jq -r .verdict)"; exit 1
