#!/bin/bash
# A sound network and 320 small deliveries. `inbox` runs on a machine that gives it a moment twice a second. Its relays' answers keep coming,
# but all deliveries share 9 s, so the older ones are called `unknown` (U4, L2). Right: all are `safe`. CONTROL=1 does not slow it. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 3 >/dev/null || exit 2
for i in $(seq 320); do echo $i > f$i; done
ls | grep ^f | BATON_HOME=$N/users/alice xargs -P4 -I{} $B send {} --to bob --timeout 60s >/dev/null 2>said || { tail -3 said; exit 2; }
export BATON_HOME=$N/users/bob
$B inbox --timeout 60s >/dev/null 2>said || { tail -3 said; exit 2; }
began=$SECONDS; $B inbox --json >list 2>said & inbox=$!
while [ -z "$CONTROL" ] && sleep .04 && kill -STOP $inbox 2>/dev/null; do sleep .5; kill -CONT $inbox 2>/dev/null; done
wait $inbox || { tail -3 said; exit 1; }
safe=$(jq -r .custody list | grep -c safe); echo "$safe of 320 are safe, after $((SECONDS - began)) s"
[ $safe = 320 ] || exit 1
