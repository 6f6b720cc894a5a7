#!/bin/bash
# Plain use. A delivery is sent while 3 of 30 volunteers have an open port, so its lots need no reachable holder. Then more open theirs, and they do.
# Right: keepers make those copies, and it is `safe` again. CONTROL=1: no port is opened. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 30 --outbound-only 27 --time-scale 20 >/dev/null || exit 2; sleep 5
head -c 20000000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
for n in relay-{3..11}; do
  [ -n "$CONTROL" ] || { stop $n; $B relay set --dir $N/$n --outbound-only=false >/dev/null || exit 2; start $n; }
  sleep 3; for i in {1..40}; do verdict=$(ask alice custody $id | jq -r .verdict); [ $verdict != safe ] || break; sleep 3; done
  echo "$n: $verdict after $i looks; $(find $N -name '*.lot' | wc -l) lot files"; [ $verdict = safe ] || exit 1
done
