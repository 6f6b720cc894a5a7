#!/bin/bash
# No faults. Promises: a group never brings a revoked person back, and a removed deputy chooses nobody for a new version.
# Alice revokes Bob in version 1. Her deputy Dora adds him to version 2, and is removed. Alice sends version 3 to her group.
# Right: that is refused, as when Dora has added someone else (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
as alice deputy add dora >/dev/null && as alice group add crew bob carol >/dev/null || exit 2
v1=$(send reel --to @crew); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to bob >/dev/null || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1); [ -n "$v2" ] || exit 2
who=bob; [ -z "$CONTROL" ] || who=dave
as dora add $v2 --to $who >/dev/null && as alice deputy remove dora >/dev/null 2>&1 || exit 2
echo 3 >reel/new; v3=$(send reel --replaces $v2 --to @crew)
[ -n "$v3" ] && as bob receive $v3 --out got >/dev/null 2>&1 && { echo "Bob has version 3 on a former deputy's word, with no --again and no warning"; exit 1; }
echo "the revoked Bob gets no version 3"
