#!/bin/bash
# Promise (`status`, docs/design/custody.md): with --copies 1 parity makes up for a relay that leaves, since a relay holds few lots of a stripe.
# Twenty relays are at work. Seventeen of them rest for six hours a day. After the handoff, the relay with the most lots dies.
# Right: the delivery is received, as when no relay has hours (CONTROL=1), and as with the last release (OLD=1). Needs jq.
. "${BUGS:?}/prelude.sh"
[ -z "$OLD" ] || B=${BATON_9F0F77B:?}; export TZ=UTC
up --relays 20 --time-scale 10
pids=$(jq -r '.nodes[]|select(.role=="relay").pid' $N/cluster.json); kill $pids
for p in $pids; do await "ended $p"; done
for i in $(seq 0 19); do
  hours=all; [ -z "$CONTROL" ] && ((i >= 3)) && hours=$(date -d '2 hours ago' +%H:00)-$(date -d '16 hours' +%H:00)
  $B relay run --dir $N/relay-$i --hours $hours >log$i 2>&1 & mine[i]=$!
done
sleep 20; $B network status --dir $N 2>&1 | grep -q '^Relays  *20 up' || exit 2
echo hello >first; as alice send first --to bob --timeout 30s >/dev/null 2>&1 || exit 2 # so that her home has the present roster
as alice network status >/dev/null 2>&1; head -c 100000000 /dev/urandom >film
id=$(as alice send film --to bob --copies ${COPIES:-1} --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
for i in $(seq 0 19); do echo "$(find $N/relay-$i -name '*.lot' -newer film | wc -l) $i"; done | sort -rn >held; echo "lots by relay:" $(cut -d' ' -f1 held)
read most i <held; kill -9 ${mine[i]}
as bob receive $id --out got --timeout 20s 2>&1 | tail -2 | cut -c1-250
cmp -s film got/film && { echo "the delivery outlives a relay with $most lots"; exit 0; }
echo "one relay of twenty was given $most of the 70 lots, and its death loses the delivery"; exit 1
