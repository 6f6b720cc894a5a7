#!/bin/bash
# Promise (docs/operators.md): withdrawing several volunteers "exits with 2 unless it can tell that they have drained".
# Four new record nodes wait for approval. Meanwhile a club's relays go off, as for the night. The change gets its third approval, and the operator withdraws the club.
# Right: `withdraw` refuses, as it does if the club went off before the new nodes were started (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
wait_for() { for _ in $(seq 120); do $B network status --dir $N --json 2>/dev/null | jq -es ".[0]|$1" >/dev/null && return; sleep .5; done; echo "never: $1"; exit 2; }
on() { club=; for i in 1 2 3 4 5 6 7 8 9; do $B relay run --dir r$i >>log$i 2>&1 & club+=" $!"; done; }
off() { kill $club; wait $club; wait_for '.relays_up == 3'; }
approve() { for i; do $B record approve --dir $N/record-$i $N/next.json >/dev/null 2>&1; done; }
up --relays 3 --time-scale 30
$B network invite --dir $N --volunteers club --count 9 >invite 2>/dev/null || exit 2
for i in 1 2 3 4 5 6 7 8 9; do $B relay init invite --dir r$i --capacity 10GB --uplink 1Gbit --addr 127.0.0.1:710$i >/dev/null 2>&1 || exit 2; done
on; wait_for '.relays_up == 12'; sleep 8; head -c 8000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
[ -z "$CONTROL" ] || off
for i in 0 1 2 3; do
  $B record init --dir new$i --addr 127.0.0.1:720$i >card$i 2>/dev/null || exit 2
  change+=" --remove $(jq -r ".nodes[$i].addr" $N/cluster.json) --add card$i"
done
$B network change --dir $N $change >/dev/null || exit 2
for i in 0 1 2 3; do $B record run --dir new$i --network $N/next.json >newlog$i 2>&1 & done
approve 0 1; sleep 15 # the third organisation takes a few (scaled) minutes
[ -n "$CONTROL" ] || off
approve 2; wait_for '.epoch == 1 and .records_up == 5 and .relays_up == 3'
$B network withdraw --dir $N club; code=$?
[ $code != 2 ] || { echo "withdraw refuses"; exit 0; }; [ $code = 0 ] || exit 2
wait_for '.lost_deliveries + .unknown_deliveries == 1'
echo "withdraw exits 0 for nine undrained volunteers; the delivery is $(as alice custody $id --json | jq -r 'select(.verdict).verdict')"; exit 1
