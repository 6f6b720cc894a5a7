#!/bin/bash
# Plain use. Three of six volunteers have an open port. One of those holds nothing, and is drained while it rests for its `--hours`: exit 0, "safe to switch off".
# The delivery then has two copies that count for good (BR2, O3). Right: the drain waits, as it does outside a rest. CONTROL=1: a fourth has an open port, and it ends. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
open=3; [ -z "$CONTROL" ] || open=4
$B dev up --dir $N --relays $((open + 3)) --outbound-only 3 --time-scale 5 >/dev/null || exit 2
stop relay-2; $B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; start relay-2; sleep 8 # it has no room
head -c 10000 /dev/urandom > f
[ -n "$(ask alice send f --to bob | jq -r 'select(.safe).delivery')" ] || exit 2
stop relay-2; $B relay set --dir $N/relay-2 --hours $(date -d '+2 hours' +%T)-$(date -d '+4 hours' +%T) >/dev/null || exit 2; start relay-2; sleep 3
$B relay status --dir $N/relay-2 | grep -q resting || exit 2
$B relay drain --dir $N/relay-2 --timeout 10s >said 2>&1; rc=$?; echo "drain: exit $rc: $(tail -2 said | cut -c1-200 | xargs -0)"
if [ -n "$CONTROL" ]; then [ $rc = 0 ]; else [ $rc = 75 ] && grep -q 'open port' said; fi
