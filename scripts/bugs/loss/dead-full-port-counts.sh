#!/bin/bash
# True timers. Of three volunteers with an open port, one has no room, so a send never calls it. It has just died, and is still listed. The send says safe
# with 3 copies; two holders then die, which is k-1, and nothing can be received (BR2; custody.md: "k copies need k volunteers with one").
# Right: no `safe` yet, or it is received. CONTROL=1: that one stays up. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
pid() { jq -r ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json; }
$B dev up --dir $N --relays 5 --outbound-only 2 >/dev/null || exit 2; sleep 5
p=$(pid relay-2); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .5
$B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; $B relay run --dir $N/relay-2 >log 2>&1 & full=$!; disown; sleep 15
head -c 3000000 /dev/urandom > f; [ -n "$CONTROL" ] || kill -9 $full
as alice send f --to bob --json --timeout 20s >sent 2>err & send=$!
wait $send; rc=$?; id=$(tail -1 sent | jq -r 'select(.safe).delivery')
[ -n "$id" ] || { echo "the send exits $rc: $(grep -m1 ^baton: err | cut -c1-250)"; [ $rc = 75 -a -z "$CONTROL" ] && exit 0; exit 2; }
custody=$(as alice custody $id --json 2>/dev/null | tail -1 | jq -r .verdict); kill -9 $(pid relay-0) $(pid relay-1)
as bob receive $id --out out --timeout 70s >said 2>&1; rc=$?
echo "the send said safe, and custody $custody; two holders have died since; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
