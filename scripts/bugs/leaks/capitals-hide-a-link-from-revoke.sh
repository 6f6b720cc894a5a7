#!/bin/bash
# Promise: `revoke` also revokes a house in every version whose send has not ended. A send takes "north" for the revoked "North".
# Version 2 names the link "north", and its upload is stopped. Alice revokes North in version 1, and finishes version 2.
# Right: it has no link that works, as when it names "North" (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to carol --to-link North); [ -n "$v1" ] || exit 2
name=north; [ -z "$CONTROL" ] || name=North
head -c 20000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to carol --to-link $name)
BATON_HOME=$N/users/alice timeout -s INT 4 $B send "${second[@]}" --limit 8Mbit >/dev/null 2>&1
as alice sent --json 2>/dev/null | jq -se 'any(.state=="uploading")' >/dev/null || exit 2
as alice revoke $v1 --to North >/dev/null || exit 2
v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
link=$(tail -1 out | jq -r '.links[0].link // empty')
echo 3 >reel/third; [ -n "$(send reel --replaces $v2)" ] || echo "version 3, which names nobody, is refused"
[ -n "$link" ] && as dave receive "$link" --out got >/dev/null 2>&1 && { echo "revoke said nothing, and the revoked house has version 2"; exit 1; }
echo "the revoked house gets nothing"
