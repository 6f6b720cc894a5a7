#!/bin/bash
# True timers. A draining holder counts open ports by the roster alone, so it ends, "safe to delete its folder", with only two left. The loss of two holders,
# which is k-1, then prevents delivery (BR2, O3; custody.md: with fewer than k open ports "a drain does not end"). Right: the drain waits.
#   WAY=own (default): three record nodes are down, so the roster can't show that it drains, and it counts its own port as the third.
#   WAY=dead: it counts a fourth volunteer that died a moment before, and is still listed. Compare dead-open-port-counts.
# CONTROL=1 leaves that fault out. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
open=3; [ "$WAY" != dead ] || open=4
$B dev up --dir $N --relays $((open + 3)) --outbound-only 3 >/dev/null || exit 2; sleep 5
[ "$WAY" != dead ] || { stop relay-3; $B relay set --dir $N/relay-3 --capacity 1kB >/dev/null || exit 2; start relay-3; fourth=$!; sleep 15; } # it has no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
holders=() empty=()
for ((i = 0; i < open; i++)); do if [ $(lots relay-$i) = 0 ]; then empty+=(relay-$i); else holders+=(relay-$i); fi; done
echo "before: $(ask alice custody $id | jq -c '{verdict,min_copies}'); open ports that hold it: ${holders[*]}"
leaver=${holders[0]}; rest=(${holders[@]:1} ${empty[@]})
if [ -n "$CONTROL" ]; then :; elif [ "$WAY" = dead ]; then kill -9 $fourth; else stop record-{0,1,2}; fi
$B relay drain --dir $N/$leaver --timeout 100s 2>&1 | tail -1; rc=${PIPESTATUS[0]}; echo "drain of $leaver: exit $rc after $SECONDS s"
[ $rc = 75 ] && exit 0; [ $rc = 0 ] || exit 2
[ -n "$CONTROL" -o "$WAY" = dead ] || start record-{0,1,2}
sleep 15; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
stop ${rest[@]:0:2}
as bob receive $id --out out --timeout 100s >said 2>&1; rc=$?
echo "after the drain: $after; ${rest[@]:0:2} then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
