#!/bin/bash
# No faults. docs/operators.md: "The quota limits what the user has on the relays at one time."
# Eve has a quota of 5 MB. With a changed program she hands off 2 MB, and then gives every lot to each of nine relays.
# Right: within 30 s (an hour of the network's time) the relays hold at most four times her quota, as with three copies (CONTROL=1). Needs jq.
B=${BATON:?}; L=${BATONLAB:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
held() { du -scm $N/relay-*/store/lots 2>/dev/null | awk 'END {print $1}'; }
$B dev up --dir $N --relays 9 --time-scale 120 >/dev/null || exit 2
bob=$(BATON_HOME=$N/users/bob $B id --json | jq -r .id); export BATON_HOME=$N/users/eve
$B join "$($B network invite --dir $N --user eve --quota 5MB 2>/dev/null)" >/dev/null 2>&1 || exit 2
head -c 2000000 /dev/urandom >film; cheat=flood; [ "$CONTROL" ] && cheat=none
$L lie send $cheat film $bob --timeout 60s || exit 2
for _ in $(seq 30); do (($(held) <= 20)) && { echo "the relays hold $(held) MB"; exit 0; }; sleep 1; done
echo "the relays hold $(held) MB on a quota of 5 MB"; exit 1
