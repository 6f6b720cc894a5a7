#!/bin/bash
# No faults. Promise: adding a group leaves out its members who are revoked in any version.
# Alice revokes Bob in version 1, which then ends. She sends version 2 and names Dora her deputy. Dora adds her group to version 2.
# Right: Bob stays out of versions 2 and 3, as when Dora was a deputy from the start (CONTROL=1); or the `add` is refused. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
as dora group add crew bob carol dave >/dev/null || exit 2
[ -z "$CONTROL" ] || as alice deputy add dora >/dev/null || exit 2
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to bob >/dev/null && as alice cancel $v1 >/dev/null || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1); [ -n "$v2" ] || exit 2
as alice deputy add dora >/dev/null || exit 2
as dora add $v2 --to @crew >/dev/null
echo 3 >reel/new; v3=$(send reel --replaces $v2); [ -n "$v3" ] || exit 2
for n in 2 3; do v=v$n; as bob receive ${!v} --out got$n >/dev/null 2>&1 && got+=" $n"; done
[ -z "$got" ] || { echo "a group has brought the revoked Bob into versions$got"; exit 1; }; echo "the revoked Bob gets nothing"
