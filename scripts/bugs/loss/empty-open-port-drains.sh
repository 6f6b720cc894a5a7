#!/bin/bash
# Plain use, true timers. Three of six volunteers have an open port. One of those holds nothing of a small delivery, and drains: exit 0 at once, "safe to
# switch off". The delivery falls from `safe` to two copies for good, and the loss of two holders, which is k-1, then prevents it (BR2, O3; custody.md:
# "k copies need k volunteers with one, though they need hold nothing. With fewer ... a drain does not end"). Right: the drain waits, as it does for
# an open port that holds a lot. CONTROL=1: a fourth volunteer has an open port. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
open=3; [ -z "$CONTROL" ] || open=4
$B dev up --dir $N --relays $((open + 3)) --outbound-only 3 >/dev/null || exit 2
stop relay-2; $B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; start relay-2; sleep 20 # it has no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
holders=() empty=
for ((i = 0; i < open; i++)); do if [ $(lots relay-$i) = 0 ]; then empty=relay-$i; else holders+=(relay-$i); fi; done
[ -n "$empty" ] || { echo "every open port holds a lot"; exit 2; }
echo "before: $(ask alice custody $id | jq -c '{verdict,min_copies}'); open ports that hold it: ${holders[*]}"
$B relay drain --dir $N/$empty --timeout 30s 2>&1 | tail -1; rc=${PIPESTATUS[0]}; echo "drain of $empty: exit $rc"
[ $rc = 75 -a -z "$CONTROL" ] && exit 0; [ $rc = 0 ] || exit 2
sleep 15; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
stop ${holders[@]:0:2}
as bob receive $id --out out --timeout 100s >said 2>&1; rc=$?
echo "after the drain: $after; ${holders[@]:0:2} then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f && [[ $after = *safe* ]] || exit 1
