#!/bin/bash
# One record node is frozen, and another restarts just as `inbox` begins. From then on a quorum runs, but the query waits for the frozen node
# for 10 s or more, and so with --timeout 9s exits 75 (faults cost time, never an error). Right: it answers, as it does if no node is frozen (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp) $frozen; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
pid() { jq -r ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
echo a > f; as alice send f --to bob --timeout 60s >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || { frozen=$(pid record-0); kill -STOP $frozen; }
p=$(pid record-1); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done
as bob inbox --timeout 9s >said 2>&1 & query=$!
began=$SECONDS; sleep 1; $B record run --dir $N/record-1 >log 2>&1 &
until grep -q 'caught up' log; do sleep .1; ((SECONDS - began < 5)) || { echo "the node was too slow to start"; exit 2; }; done
wait $query; rc=$?
echo "inbox exits $rc after $((SECONDS - began)) s; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] || exit 1
