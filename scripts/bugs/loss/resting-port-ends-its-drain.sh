#!/bin/bash
# True timers, plain use. The third open port holds nothing, and its drain rightly waits for another. Then its --hours end (here by a restart with other hours). At rest the drain
# ends for good, with no look at the ports, so the relay does not come back. The loss of two holders, which is k-1, then prevents delivery also in its hours
# (BR2, O3; custody.md: with fewer than k open ports "a drain does not end"). Right: it goes on waiting. CONTROL=1 restarts it within its hours. Needs jq.
export TZ=UTC
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
$B dev up --dir $N --relays 6 --outbound-only 3 >/dev/null || exit 2
stop relay-2; $B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; start relay-2; leaver=$!; sleep 8 # it has no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay drain --dir $N/relay-2 --timeout 4s >said 2>&1; rc=$?; [ $rc = 75 ] || { echo "the first drain exits $rc"; exit 2; }
kill $leaver; while [ -e /proc/$leaver/exe ]; do sleep .1; done
from=3; [ -z "$CONTROL" ] || from=-3
$B relay set --dir $N/relay-2 --hours $(date -d "$from hours" +%-H)-$(date -d "9 hours" +%-H) >/dev/null || exit 2
start relay-2; leaver=$!; sleep 12
[ -e /proc/$leaver/exe ] && { echo "it still waits: $($B relay status --dir $N/relay-2 | grep ^Drain)"; exit 0; }
tail -4 $N/relay-2/node.log; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
stop relay-{0,1}
as bob receive $id --out out --timeout 15s >said 2>&1; rc=$?
echo "after the drain: $after; two holders then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
