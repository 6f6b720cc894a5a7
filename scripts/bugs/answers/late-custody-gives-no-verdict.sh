#!/bin/bash
# The record nodes are paused for 8 s, and the relays throughout. `custody` reads the record in time, and then exits 75 "while asking the holders",
# where `status` says `unknown` (C7, C9, X9). Right: exit 0 and `unknown`, within 15 s. CONTROL=1 pauses only the relays. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
pids() { jq -r ".nodes[]|select(.name|startswith(\"$1\")).pid" $N/cluster.json; }
trap 'exec 2>/dev/null; kill -CONT $(pids re); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N >/dev/null || exit 2
export BATON_HOME=$N/users/alice; echo hello > note
id=$($B send note --to bob --json --timeout 60s 2>/dev/null | jq -r .delivery); [ -n "$id" ] || exit 2
kill -STOP $(pids relay); [ -n "$CONTROL" ] || kill -STOP $(pids record)
began=$SECONDS; $B custody $id --json >out 2>said & asking=$!
[ -n "$CONTROL" ] || { sleep 8; kill -CONT $(pids record); }
wait $asking; rc=$?
echo "exit $rc after $((SECONDS - began)) s: $(jq -r .verdict out) $(grep '^baton: no' said)"
[ $rc = 0 ] || grep -q 'asking the holders' said || exit 2
[ $rc = 0 ] && [ "$(jq -r .verdict out)" = unknown ] && [ $((SECONDS - began)) -le 15 ] || exit 1
