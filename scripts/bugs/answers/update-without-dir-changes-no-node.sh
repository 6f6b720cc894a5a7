#!/bin/bash
# A relay's record nodes are gone, and its doctor says to run `baton network update FILE`. That exits 0 with "The network is known up to epoch 0",
# and has changed only the user's home. Right: both say that a node needs --dir.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'cd /; rm -rf $D' EXIT; export BATON_HOME=$D/home
$B dev up --dir n --relays 3 >/dev/null; up=$?; $B dev down --dir n >/dev/null; [ $up = 0 ] || exit 2
$B doctor --dir n/relay-0 2>&1 | grep 'network update' >advice || exit 2
$B network update n/network.json >said 2>&1; cat advice said
grep -q 'network update.*--dir' advice && grep -q -- --dir said
