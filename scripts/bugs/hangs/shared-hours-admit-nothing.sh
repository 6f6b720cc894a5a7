#!/bin/bash
# Plain use, true timers. All five volunteers give the same ten hours a day, as in the manual's `--hours 22-8`. In the middle of those hours a send of 1 kB
# waits for ever, and is told that the network is too small and "can keep 0 B", while `network status` says that it can keep 50 GB repaired. Neither the
# message nor the manual names the hours (C17, U5). Right: it is handed off, or is told that too few volunteers work at some hour of the day.
# WAY=restricted: only one volunteer has hours, and a send that is restricted to it and two others fails at once, for want of space. CONTROL=1: no hours. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
$B dev up --dir $N --relays 5 >/dev/null || exit 2
some=$(echo relay-{0..4}) only=; [ "$WAY" != restricted ] || { some=relay-0 only="--volunteers vols"; printf 'volunteer-%s\n' 0 1 2 >vols; }
for n in $some; do
  stop $n; [ -n "$CONTROL" ] || $B relay set --dir $N/$n --hours $(date -d '-5 hours' +%-H)-$(date -d '+5 hours' +%-H) >/dev/null || exit 2; start $n
done; sleep 20
$B network status --dir $N | grep -E '^(Relays|Space)'
head -c 1000 /dev/urandom > f
as alice send f --to bob $only --timeout 60s >said 2>&1; rc=$?
echo "send: exit $rc; $(grep ^baton: said | xargs -d '\n' | cut -c1-400)"
[ $rc = 0 ] || grep -qi 'hour' said || exit 1
