#!/bin/bash
# No faults. The operator withdraws an invite key that has leaked, keeping its members (--unused), and removes it. --add-inviter of that same key is then not refused
# (operators.md: "That is refused for a key that is withdrawn", "A withdrawal is final"). The key invites again, and withdraws a member who was to stay (O13).
# WAY=once gives both flags in one change, as the refusal's own hint does. Right: `change` refuses, as it does while the key is still listed (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
change() { $B network change --dir n "$@" >said 2>&1 || return; epoch=$((epoch + 1)); for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == $epoch and .records_up == 5" >/dev/null && return; sleep .5; done; exit 2; }
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) && change --add-inviter guild=$key --roles user || exit 2
$B network invite --dir guild --user ana 2>/dev/null | as ana join - >/dev/null 2>&1 || exit 2
$B network withdraw --dir n guild --unused >/dev/null 2>&1 || exit 2
if [ -n "$CONTROL" ]; then both=; elif [ "$WAY" = once ]; then both='--remove-inviter guild'; else change --remove-inviter guild || exit 2; fi
change $both --add-inviter guild=$key --roles user || { head -1 said; grep -q withdrawn said; exit; }
$B network invites --dir guild >/dev/null 2>&1 # takes up the epoch
$B network invite --dir guild --user dana 2>/dev/null | as dana join - >/dev/null 2>&1; joined=$?
$B network withdraw --dir guild ana --timeout 20s >/dev/null 2>&1; ended=$?
echo a >f; as ana send f --to $(as n/users/bob id --json | jq -r .id) >/dev/null 2>&1
echo "Ana's send: exit $?; change: exit 0; a join by the withdrawn key's invite: exit $joined; its withdrawal of Ana: exit $ended"; exit 1
