#!/bin/bash
# Plain use. --time-scale 20 only shortens the waits. Of 44 volunteers, 6 have an open port, and all have room. Two of those drain. For a lot that
# has no other reachable holder, and whose window of 16 has no open port, no keeper ever orders a reachable copy. The drains never end, also past the hour after
# which any copies do, and deliveries stay `short` for good (C4, O3, U5). Right: the drains end, and all are `safe` again. A few of the 200 lots draw such a window.
# WAY=killed: the two die instead, which is k-1. CONTROL=1: all have open ports. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
closed=38; [ -z "$CONTROL" ] || closed=0
$B dev up --dir $N --relays 44 --outbound-only $closed --time-scale 20 >/dev/null || exit 2; sleep 10
for i in {1..40}; do echo $i >f$i; ask alice send f$i --to bob | jq -r 'select(.safe).delivery' >>ids; done; [ $(wc -l <ids) = 40 ] || exit 2
verdicts() { for id in $(<ids); do ask alice custody $id | jq -r .verdict; done | sort | uniq -c | xargs; }
echo "before: $(verdicts); $(lots .) lot files"; began=$SECONDS
if [ "$WAY" = killed ]; then stop relay-{0,1}; else for n in relay-{0,1}; do $B relay drain --dir $N/$n >/dev/null 2>&1 & done; fi
while sleep 20; after=$(verdicts); ((SECONDS - began < 270)); do
  [ "$after" != "40 safe" -o -n "$(jobs -rp)" ] || { echo "all are safe again after $((SECONDS - began)) s"; exit 0; }
done
$B network status --dir $N | grep -E '^(Relays|Space|Repair)'
echo "after $(((SECONDS - began) / 3)) minutes of timers: $after;" $(for n in relay-{0,1}; do $B relay status --dir $N/$n 2>/dev/null | grep ^Drain; done)
exit 1
