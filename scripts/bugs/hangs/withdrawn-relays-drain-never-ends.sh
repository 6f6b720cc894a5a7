#!/bin/bash
# The operator withdraws a volunteer, who then runs `relay drain`, as the manual says for leaving. Six other relays have an open port, all record nodes are up, and nothing is in custody.
# The record nodes refuse the relay's question, so the drain never ends, and blames too few open ports (O3, U5). Right: it ends, or says that the relay is withdrawn. CONTROL=1: no withdrawal.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 7 --time-scale 10 >/dev/null || exit 2
[ -n "$CONTROL" ] || $B network withdraw --dir $N volunteer-3 >/dev/null || exit 2; sleep 5
timeout 45 $B relay drain --dir $N/relay-3 >said 2>&1; rc=$?
echo "drain: exit $rc: $(grep -v interrupted said | tail -1)"; [ $rc != 124 ] || grep -q withdrawn said
