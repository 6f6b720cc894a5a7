#!/bin/bash
# No faults. `baton cancel`: "End a delivery, so that the relays delete it"; docs/versions.md excepts all of a version that lends anything.
# Alice sends a 46 MB film and, by mistake, a 4 MB secret. Her correction removes the secret, and she cancels the first version.
# Right: within 30 s the relays have deleted a thirtieth of the bytes, as when she cancels before she corrects (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send reel "$@" --json 2>>log | jq -er 'select(.safe).delivery'; }
held() { du -scm $N/relay-*/store 2>/dev/null | awk 'END {print $1}'; }
$B dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2
mkdir reel; head -c 46000000 /dev/urandom >reel/film; head -c 4000000 /dev/urandom >reel/secret
v1=$(send --to bob) || exit 2
before=$(held); rm reel/secret
[ "$CONTROL" ] && { as alice cancel $v1 || exit 2; }
send --replaces $v1 && as alice cancel $v1 || exit 2
for _ in $(seq 30); do (($(held) < before * 29 / 30)) && { echo "the relays hold $(held) of $before MB"; exit 0; }; sleep 1; done
echo "after the cancel the relays still hold $(held) of $before MB, though the secret was cut"; exit 1
