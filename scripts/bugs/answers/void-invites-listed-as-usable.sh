#!/bin/bash
# No faults. An invite key signs three invites, and Ana joins by one. The key is removed and allowed again, and the root key, which has invited Dan, is replaced. Nobody can join
# by the unused ones, yet `invites` lists them as before (O12, O13). Right: just those are closed, and without the changes none is (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
invite() { $B network invite --dir $1 --user "${@:2}" >$2.invite 2>/dev/null || exit 2; }
join() { BATON_HOME=$D/$1 $B join $1.invite --timeout 30s >/dev/null 2>&1; }
change() { $B network change --dir n "$@" >/dev/null || exit 2; epoch=$((epoch + 1)); for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == $epoch and .records_up == 5" >/dev/null && return; sleep .5; done; exit 2; }
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
change --add-inviter guild=$key --roles user
invite guild ana; invite guild ben; invite guild crew --count 3; invite n dan; join ana || exit 2
[ -n "$CONTROL" ] || { change --remove-inviter guild; change --add-inviter guild=$key --roles user --new-key; }
invite guild eve; invite n fay
for dir in guild n; do $B network invites --dir $dir --json >>listed 2>>warned || exit 2; done; [ ! -s warned ] || exit 2
closed=$(jq -r 'select(.closed or .withdrawn).name' listed | sed 's,.*/,,' | sort | xargs)
refused=$(for name in ben crew dan eve fay; do join $name || echo $name; done | xargs)
echo "refused: ${refused:-none}; listed as closed: ${closed:-none}"; [ "$closed" = "$refused" ]
