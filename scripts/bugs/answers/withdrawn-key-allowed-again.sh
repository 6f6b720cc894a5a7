#!/bin/bash
# No faults. The operator withdraws an invite key, and later allows it again from a copy of the folder. `network change` exits 0 and says that the key may invite,
# but it stays dead. Right: `change` refuses, or the key then invites, as one that was not withdrawn does (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
approve() { for i in 0 1 2 3 4; do $B record approve --dir n/record-$i $1/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == $2 and .records_up == 5" >/dev/null && return; sleep .5; done; exit 2; }
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
$B network change --dir n --add-inviter guild=$key --roles user >/dev/null && approve n 1 || exit 2
$B network backup --dir n --out backup >/dev/null && $B network restore --dir laptop --from backup >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || $B network withdraw --dir n guild >/dev/null 2>&1 || exit 2
$B network change --dir laptop --add-inviter guild=$key --count 30 >said 2>&1 || { head -1 said; [ -z "$CONTROL" ] && grep -q withdrawn said; exit; }
approve laptop 2
$B network invite --dir guild --user dana | BATON_HOME=$D/dana $B join - --timeout 20s >/dev/null 2>&1; rc=$?
echo "change: exit 0; a join by the key's invite: exit $rc"; [ $rc = 0 ]
