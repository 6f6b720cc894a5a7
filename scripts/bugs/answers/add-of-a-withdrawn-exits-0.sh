#!/bin/bash
# Bob's invite is withdrawn while a delivery waits for him. `add --to bob` then exits 0, and the same send says "safe to go offline"
# with no word that nobody can receive it and that it will be deleted in three days. Right: both fail, as they do for a delivery
# that had not named him yet (CONTROL=1), or at least warn.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || { echo "setup failed"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 30s; }
head -c 100000 /dev/urandom > f
first=bob; [ "${CONTROL:-}" = 1 ] && first=carol
id=$(as alice send f --to $first --json 2>/dev/null | jq -r .delivery); [ ${#id} = 64 ] || exit 2
"$B" network withdraw --dir net bob >/dev/null || exit 2
bad=0
for command in "send f" "add $id"; do
	as alice $command --to bob --json > out 2> err; rc=$?
	echo "${command%% *} --to bob: exit $rc $(jq -c '{safe, state}' out) $(cat err)"
	[ $rc = 0 ] && ! grep -q withdrawn err && bad=1
done
[ $bad = 0 ] && { echo ok; exit 0; }
echo "FAULT: success, with no warning, for a recipient who can never receive"; exit 1
