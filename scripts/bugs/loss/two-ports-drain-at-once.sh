#!/bin/bash
# True timers, three record nodes are down. Four of seven volunteers have an open port, and two of those hold nothing of a small delivery. Both drain at the same moment. Each counts
# the other's port, so both end with "safe to switch off". Two ports are left for k=3, and the loss of two holders, which is k-1, then prevents delivery (BR2, O3;
# custody.md: with fewer than k open ports "a drain does not end"). Right: at most one ends.
# CONTROL=1: the record nodes stay up. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
$B dev up --dir $N --relays 7 --outbound-only 3 >/dev/null || exit 2
stop relay-{2,3}; for n in relay-{2,3}; do $B relay set --dir $N/$n --capacity 1kB >/dev/null || exit 2; start $n; done; sleep 15 # they have no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
echo "before: $(ask alice custody $id | jq -c '{verdict,min_copies}')"
[ -n "$CONTROL" ] || stop record-{0,1,2}
drain() { $B relay drain --dir $N/$1 --timeout 25s >said.$1 2>&1; }
drain relay-2 & one=$!
drain relay-3; b=$?; wait $one; a=$?; tail -qn1 said.relay-?; echo "the drains exit $a and $b"
[ $a = 75 -o $b = 75 ] && exit 0; [ $a$b = 00 ] || exit 2
[ -n "$CONTROL" ] || start record-{0,1,2}
sleep 10; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
stop relay-{0,1}
as bob receive $id --out out --timeout 40s >said 2>&1; rc=$?
echo "after both drains: $after; two holders then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
