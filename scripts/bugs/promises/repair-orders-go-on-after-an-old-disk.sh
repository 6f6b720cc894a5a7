#!/bin/bash
# Promise (docs/design/custody.md): keepers order repair of lots that lack a copy. Two of eight relays come back in turn from an
# old copy of their folder. Right: the orders end once every lot has its copies, as after plain restarts (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { p=$(cat pid$1 2>/dev/null || jq ".nodes[]|select(.name==\"relay-$1\").pid" $N/cluster.json); kill -9 $p; await "ended $p"; }
start() { $B relay run --dir $N/relay-$1 >>$N/relay-$1/node.log 2>&1 & echo $! >pid$1; until $B relay status --dir $N/relay-$1 2>&1 | grep -q 'Roster *listed'; do kill -0 $! || exit 2; sleep .2; done; }
backlog() { $B network status --dir $N --json | jq .backlog; }
orders() { cat $N/relay-?/node.log | grep -c 'ordered repair'; }
up --relays 8 --time-scale 20
for i in 0 1; do stop $i; cp -a $N/relay-$i old$i; start $i; done; sleep 2
for i in $(seq 12); do head -c 2500000 /dev/urandom >f$i; as alice send f$i --to bob --timeout 30s >/dev/null 2>&1 || exit 2; done
for i in 0 1 1; do stop $i; [ -n "$CONTROL" ] || { rm -rf $N/relay-$i; cp -a old$i $N/relay-$i; }; start $i; sleep 12; done
sleep 25; before=$(orders); seen=; for _ in $(seq 12); do seen+=" $(backlog)"; sleep 1; done; more=$(($(orders) - before))
least=$(find $N -name '*.lot' -printf '%f\n' | cut -d- -f1,2 | sort | uniq -c | sort -n | awk 'NR==1 {print $1}')
echo "every lot has $least copies or more on disk; $more further orders; backlog:$seen"; [ $more -lt 5 ] || [ $least -lt 3 ]
