#!/bin/bash
# old-root-signs-void-invites, for an invite key. The operator withdraws the key (here with --unused). With the network in reach, its folder goes on
# signing invites with exit 0 and no warning, and nobody can join by them. Right: `invite` fails, or its invite works (CONTROL=1: no withdrawal). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
$B network change --dir n --add-inviter guild=$key --roles user >/dev/null; for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
for _ in $(seq 60); do $B network status --dir n --json 2>/dev/null | jq -e '.epoch == 1 and .records_up == 5' >/dev/null && break; sleep .5; done
[ -n "$CONTROL" ] || $B network withdraw --dir n guild --unused >/dev/null 2>&1 || exit 2
$B network invite --dir guild --user dana >invite 2>said || { echo "right: $(head -1 said)"; exit 0; }
grep -i 'withdrawn' said && exit 0
BATON_HOME=$D/dana $B join invite --timeout 20s >said 2>&1; rc=$?; echo "invite: exit 0; join: exit $rc $(grep -m1 '^baton:' said)"; [ $rc = 0 ]
