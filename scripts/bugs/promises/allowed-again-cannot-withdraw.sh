#!/bin/bash
# No faults. An invite key brings in Ana, is removed, and is allowed again. Its `withdraw ana` is refused (O13: an invite key can withdraw its own invites).
# Right: it ends her, as when the key was never removed (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
change() { $B network change --dir n "$@" >/dev/null || exit 2; epoch=$((epoch + 1)); for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == $epoch and .records_up == 5" >/dev/null && return; sleep .5; done; exit 2; }
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
change --add-inviter guild=$key --roles user
$B network invite --dir guild --user ana 2>/dev/null | as ana join - >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || { change --remove-inviter guild; change --add-inviter guild=$key --roles user; }
$B network withdraw --dir guild ana --timeout 30s 2>&1 | tail -2; withdraw=${PIPESTATUS[0]}
echo a >f; as ana send f --to "$(as n/users/bob id --json | jq -r .id)" >/dev/null 2>&1; send=$?
echo "withdraw: exit $withdraw; ana's send afterwards: exit $send"
[ $withdraw = 0 ] && [ $send != 0 ]
