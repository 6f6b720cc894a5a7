#!/bin/bash
# Promise: `revoke` also revokes a house in every version whose send has not ended, and a house is known by its name, also as a team.
# The team Sound has gained Dave by version 2, whose upload is stopped. Alice revokes Sound in version 1, finishes version 2 and sends version 3.
# Right: nobody gets those for Sound, as when Dave was in the team from the start (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to carol --to-any Sound=bob${CONTROL:+,dave}); [ -n "$v1" ] || exit 2
head -c 20000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to carol --to-any Sound=bob,dave)
BATON_HOME=$N/users/alice timeout -s INT 4 $B send "${second[@]}" --limit 8Mbit >/dev/null 2>&1
as alice sent --json 2>/dev/null | jq -se 'any(.state=="uploading")' >/dev/null || exit 2
as alice revoke $v1 --to Sound >/dev/null || exit 2
v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
echo 3 >reel/third; v3=$(send reel --replaces $v2); [ -n "$v3" ] || exit 2
for n in 2 3; do v=v$n; as dave receive ${!v} --out got$n >/dev/null 2>&1 && got+=" $n"; done
[ -z "$got" ] || { echo "Dave signs for the revoked team in versions$got"; exit 1; }; echo "the revoked team gets nothing"
