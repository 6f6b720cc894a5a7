#!/bin/bash
# No faults. An invite key brings in Ana and Ben, and is removed. A copy of the operator's folder invites a school's two users by one invite.
# The original folder lists none of them, and can't withdraw them by name (O13, A9). Right: it lists all, and ends just those that it names. Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
change() { $B network change --dir n "$@" >/dev/null || exit 2; epoch=$((epoch + 1)); for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == $epoch and .records_up == 5" >/dev/null && return; sleep .5; done; exit 2; }
good() { $B network invites --dir $1 --json | jq -r 'select(.role == "user" and (.withdrawn|not)).name' | grep -E 'guild|school' | sort | xargs; }
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
change --add-inviter guild=$key --roles user
for who in ana ben; do $B network invite --dir guild --user $who 2>/dev/null | as $who join - >/dev/null 2>&1 || exit 2; done
change --remove-inviter guild
$B network backup --dir n --out backup >/dev/null && $B network restore --dir laptop --from backup >/dev/null 2>&1 || exit 2
$B network invite --dir laptop --user school --count 2 >invite && as pupil1 join invite >/dev/null 2>&1 && as pupil2 join invite >/dev/null 2>&1 || exit 2
$B network withdraw --dir n guild/ana >/dev/null 2>&1; got="withdraw $?, listed: $(good n);"
$B network withdraw --dir n school >/dev/null 2>&1; got+=" withdraw $?, listed: $(good n), in the copy: $(good laptop); may send:"
echo a >f; bob=$(as n/users/bob id --json | jq -r .id)
for who in ana ben pupil1 pupil2; do as $who send f --to $bob >/dev/null 2>&1 && got+=" $who"; done
echo "$got"; [ "$got" = "withdraw 0, listed: guild/ben school; withdraw 0, listed: guild/ben, in the copy: guild/ben; may send: ben" ]
