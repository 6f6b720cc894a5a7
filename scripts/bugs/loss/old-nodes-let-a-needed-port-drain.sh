#!/bin/bash
# empty-open-port-drains, where the volunteers upgrade before the record nodes of da7122e. Those don't say how many copies are asked for, and the relay takes
# that for none: one of the last three open ports drains with exit 0. Right: the drain waits, as beside upgraded record nodes (CONTROL=1). Needs jq.
B=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
[ -z "$CONTROL" ] || OLD=$B
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $OLD dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$OLD dev up --dir $N --relays 6 --outbound-only 3 >/dev/null || exit 2
p=$(jq -r '.nodes[]|select(.name=="relay-2").pid' $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .5
$B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; $B relay run --dir $N/relay-2 >log 2>&1 & sleep 20 # it has no room
head -c 10000 /dev/urandom > f
BATON_HOME=$N/users/alice $OLD send f --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -e .safe >/dev/null || exit 2
$B relay drain --dir $N/relay-2 --timeout 20s 2>&1 | tail -1; rc=${PIPESTATUS[0]}; echo "the drain exits $rc"
case $rc in 75) ;; 0) exit 1 ;; *) exit 2 ;; esac
