#!/bin/bash
# Five new record nodes run with a draft that waits for approval. Meanwhile a delivery is handed off, its holder drains to another relay to change its disk, and that relay is switched off for a while. Then the change takes effect.
# Promises (data-path.md "When a receive can't finish"): a receive waits while a relay that may hold the data is away. Right: exit 75, as without the approvals (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 1 --time-scale 60
flags=; for i in 0 1 2 3 4; do
  $B record init --dir $N/record-new$i --addr 127.0.0.1:910$i >card$i 2>/dev/null || exit 2
  flags+=" --add card$i --remove $(jq -r ".nodes[] | select(.name == \"record-$i\").addr" $N/cluster.json)"
done
$B network change --dir $N $flags >/dev/null || exit 2
for i in 0 1 2 3 4; do start record-new$i --network $N/next.json; done; sleep 3
head -c 300000 /dev/urandom >film; d=$(send alice film --to bob --copies 1) || exit 2
$B dev add --dir $N --relays 1 >/dev/null && $B relay drain --dir $N/relay-0 --timeout 60s >/dev/null 2>&1 || exit 2
sleep 3; stop relay-1; rm -r $N/relay-0/store; { $B relay drain --dir $N/relay-0 --cancel && $B relay restore --dir $N/relay-0; } >/dev/null || exit 2; start relay-0
$B dev add --dir $N --relays 3 >/dev/null || exit 2; sleep 20
if [ -z "$CONTROL" ]; then
  for node in $N/record-?; do $B record approve --dir $node $N/next.json >/dev/null || exit 2; done
  sleep 20; $B network status --dir $N --json | jq '.epoch == 1 and .relays_up >= 3' | grep -qx true || exit 2
fi
TIMEOUT=40s as bob receive $d --out got >said 2>&1; code=$?; tail -n 2 said
state=$(as alice status $d --json | jq -r '.recipients[0].state')
start relay-1; sleep 5; as bob receive $d --out got >/dev/null 2>&1 && cmp film got/film || exit 2
echo "while the holder was away, receive exited $code and the record said '$state'; the data was whole"; [ $code = 75 ]
