#!/bin/bash
# The only holder passes every audit, serves the kilobyte with which one ends, and refuses any download. `custody` says `safe` of what nobody can receive (C8).
# Right: the verdict is another, or it is received. CONTROL=1: the holder refuses that kilobyte too. Needs jq and $BATONLAB.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2
head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
lie=nibble; [ -z "$CONTROL" ] || lie=deny
stop relay-0; ${BATONLAB:?} lie node $lie --dir $N/relay-0 >liar 2>&1 & sleep 8
as bob receive $id --out out --timeout 10s >said 2>&1; rc=$?; grep -q 'hook for pieces' liar || exit 2
verdict=$(ask alice custody $id | jq -r .verdict); echo "receive: exit $rc; custody: $verdict"
[ $rc = 0 -o "$verdict" != safe ]
