#!/bin/bash
# The nodes are upgraded and Bob is not, as the changelog's order has it. Every lot of a delivery is gone, and all relays are up. If the record nodes answer
# /v2/roster/attendance with another type, da7122e can't decode it, and Bob's receive never exits 4, as it does with CONTROL=1 (the record nodes are old too). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
NEW=$B; B=${BATON_DA7122E:?}
$B dev up --dir $N --relays 3 --time-scale 10 >/dev/null || exit 2; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B dev down --dir $N >/dev/null; rm $N/relay-*/store/lots/*.lot || exit 2
[ -n "$CONTROL" ] && up=$B || up=$NEW; $up dev up --dir $N >/dev/null || exit 2; sleep 15
echo "status, old: $(ask bob status $id | jq -r .custody), new: $(B=$NEW ask alice status $id | jq -r .custody)"
t=$SECONDS; BATON_HOME=$N/users/bob timeout 100 $B receive $id --out out >said 2>&1; rc=$?; tail -n 3 said
echo "the old program's receive exits $rc after $((SECONDS-t)) s"; [ $rc = 4 ]
