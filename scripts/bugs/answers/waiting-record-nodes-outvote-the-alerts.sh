#!/bin/bash
# Promise (O16): the alerts fire for lost data, and describe the network.
# One record node is dead, and five new ones wait for the approval of their draft. Prometheus scrapes all that run. A delivery is lost.
# Right: BatonDeliveriesLost holds, and BatonTooFewVolunteers does not. CONTROL=1 starts no new nodes. Needs prometheus.
. "${BUGS:?}/prelude.sh"
up --relays 5 --time-scale 30
crash record-0
for i in 1 2 3 4; do stop record-$i; start record-$i --metrics 127.0.0.1:740$i; ports+=(740$i); done
network '.records_up == 4 and .relays_up == 5' || fail "no quorum"
rnd 100000 film; echo volunteer-0 >only
send film --to bob --copies 1 --volunteers only --timeout 90s >/dev/null || fail send
crash relay-0
network '.lost_deliveries == 1' || fail "not lost"
for i in 1 2 3 4; do await "get 740$i/metrics | grep -qx 'baton_roster_lost_deliveries 1'"; done
if ! control; then
  for i in 0 1 2 3 4; do
    "$B" record init --dir "$N/record-new$i" --addr 127.0.0.1:720$i >card$i 2>/dev/null || fail "record init"
    flags+=(--remove "$(node record-$i addr)" --add card$i)
  done
  "$B" network change --dir "$N" "${flags[@]}" >/dev/null || fail "network change"
  for i in 0 1 2 3 4; do start record-new$i --network "$N/next.json" --metrics 127.0.0.1:750$i; ports+=(750$i); done
fi
held=$(alerts baton-record "${ports[@]}")
echo "with one lost delivery and four volunteers up, these hold: $held"
[[ $held == *BatonDeliveriesLost* && $held != *BatonTooFewVolunteers* ]]
