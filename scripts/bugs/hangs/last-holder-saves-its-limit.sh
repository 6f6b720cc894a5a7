#!/bin/bash
# True timers. Two of three holders die, which is k-1, and there is no other volunteer. The third has 1.2 times the package left of its monthly limit. It keeps
# that for handing on, which it can't do, and refuses the recipient, for whom it would be enough (BR2; A11). Right: the files arrive, within the limit.
# CONTROL=1: it has twice the package left. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2; sleep 3
head -c 60000000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
left=1.2; [ -z "$CONTROL" ] || left=2
limit=$($B relay status --dir $N/relay-0 --json | jq "(.month_bytes + $left * .used) / 0.99 | floor")
stop relay-{1,2}; p=$(node relay-0 pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done
$B relay set --dir $N/relay-0 --monthly-limit ${limit}B >/dev/null || exit 2; start relay-0; sleep 5
as bob receive $id --out out --timeout 150s >said 2>&1; rc=$?
$B relay status --dir $N/relay-0 | grep -E '^(Roster|Month|Drain)'; grep -m1 ^baton: said | cut -c1-600; echo "status: $(ask alice status $id | jq -r .custody)"
echo "receive of 60 MB: exit $rc, with $($B relay status --dir $N/relay-0 --json | jq '(.monthly_limit - .month_bytes) / 1e6 | floor') MB of the limit left"
[ $rc = 0 ] && cmp f out/f || exit 1
