#!/bin/bash
# A relay that holds nothing rests for its `--hours`, and is drained. The record nodes never hear of that, so a receive of a lost delivery waits
# three days for it (C1; data-path.md: one that "has finished a drain ... is not waited for"). Right: exit 4. CONTROL=1: it does not rest. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2
stop relay-3; $B relay set --dir $N/relay-3 --capacity 1kB >/dev/null || exit 2; start relay-3; sleep 4
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 2 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-3; [ -n "$CONTROL" ] || $B relay set --dir $N/relay-3 --hours $(date -d '+2 hours' +%T)-$(date -d '+4 hours' +%T) >/dev/null || exit 2; start relay-3; sleep 8
$B relay drain --dir $N/relay-3 --timeout 30s >said 2>&1 || { tail -2 said; exit 1; }
stop relay-{0,1,2}; rm $N/relay-*/store/lots/*.lot; for i in 0 1 2; do $B relay restore --dir $N/relay-$i >/dev/null || exit 2; done; start relay-{0,1,2}; sleep 10
as bob receive $id --out out --timeout 25s >said 2>&1; rc=$?; echo "receive: exit $rc; $(grep -m1 ^baton: said | cut -c1-250)"
[ $rc = 4 ]
