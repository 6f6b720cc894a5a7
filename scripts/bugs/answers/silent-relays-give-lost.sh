#!/bin/bash
# Promise: `lost` needs answers from the relays, and silence gives `unknown`. All relays are paused until the roster drops them, with their disks intact.
# Right: `custody` does not say `lost`, as when they are still on the roster (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -CONT $relays; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
export BATON_HOME=$N/users/alice
scale=30; [ "$CONTROL" ] && scale=1
$B dev up --dir $N --relays 4 --time-scale $scale >/dev/null || exit 2
head -c 100000 /dev/urandom >film
id=$($B send film --to bob --json 2>/dev/null | jq -er 'select(.safe).delivery') || exit 2
relays=$(jq '.nodes[] | select(.role == "relay").pid' $N/cluster.json)
kill -STOP $relays || exit 2
SECONDS=0
until verdict=$($B custody $id --json 2>/dev/null | jq -r .verdict); [ "$CONTROL" ] || [ "$verdict" = lost ] || ((SECONDS > 45)); do sleep 0.5; done
after=$SECONDS; kill -CONT $relays
[ "$verdict" ] || exit 2
[ $verdict = lost ] || { echo "the verdict is $verdict"; exit 0; }
BATON_HOME=$N/users/bob $B receive $id --out in --timeout 40s >/dev/null 2>&1 && cmp -s film in/film && then="bob then receives it"
echo "custody says lost after $after s at $scale times the timers' speed, though no relay has answered; ${then:-a receive then fails}"; exit 1
