#!/bin/bash
# No faults. Eight users whom an invite key brought in have each lost their key, and have joined again under their name. `withdraw guild/NAME` in the operator's folder says
# "give a serial; the oldest comes first", but the order is random. So the operator ends the new key for good, and the stolen one goes on (A9, O13).
# Right: the order is true, or is not claimed. CONTROL=1 has the operator sign the invites itself. WAY=copy has a restored copy of its folder sign them. Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
$B dev up --dir n --relays 3 >/dev/null || exit 2
if [ -n "$CONTROL" ]; then signer=n
elif [ "$WAY" = copy ]; then signer=laptop; $B network backup --dir n --out backup >/dev/null && $B network restore --dir laptop --from backup >/dev/null 2>&1 || exit 2
else
	signer=guild scope=guild/; key=$($B network inviter --dir guild n/network.json) && $B network change --dir n --add-inviter guild=$key --roles user >/dev/null || exit 2
	for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
	for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq -e ".epoch == 1 and .records_up == 5" >/dev/null && break; sleep .5; done
fi
names="ana ben cy dana eli fay gus hal"; echo a >f; bob=$(as n/users/bob id --json | jq -r .id); wrong=0
for age in old new; do for who in $names; do $B network invite --dir $signer --user $who 2>/dev/null | as $who-$age join - >/dev/null 2>&1 || exit 2; done; sleep 2; done
for who in $names; do
	said=$($B network withdraw --dir n $scope$who 2>&1); serials=$(grep -i 'give .*serial' <<<"$said" | grep -oE '\b[0-9a-f]{12,}\b')
	[ "$(wc -w <<<"$serials")" = 2 ] || { echo "it offers no choice of two serials: $said"; exit 1; }
	want=works
	if [[ $said = *oldest* ]]; then want=refused; $B network withdraw --dir n $(head -n 1 <<<"$serials") >/dev/null 2>&1 || exit 2; fi
	try() { as $who-$1 send f --to $bob >/dev/null 2>&1 && echo works || echo refused; }; old=$(try old) new=$(try new)
	echo "$who: the old key $old, the new one $new"; [ $old = $want ] && [ $new = works ] || wrong=$((wrong + 1))
done
echo "a wrong key was ended for $wrong of 8"; [ $wrong = 0 ]
