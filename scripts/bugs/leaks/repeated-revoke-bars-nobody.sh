#!/bin/bash
# No faults. Promise: an edit that exits 0 is in effect, and someone who is revoked in any version stays out of all later ones.
# Bob is revoked in version 1 and added to version 2, which then ends, so nobody can be revoked there. Alice revokes him in version 1 again.
# Right: version 3 leaves him out, as when that is his first revocation (CONTROL=1); or `revoke` fails. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
[ -n "$CONTROL" ] || as alice revoke $v1 --to bob >/dev/null || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1 --to carol); [ -n "$v2" ] || exit 2
as alice add $v2 --to bob >/dev/null && as alice cancel $v2 >/dev/null 2>&1 || exit 2
as alice revoke $v1 --to bob >/dev/null || { echo "revoke says that it has failed"; exit 0; }
echo 3 >reel/new; v3=$(send reel --replaces $v2); [ -n "$v3" ] || exit 2
as bob receive $v3 --out got >/dev/null 2>&1 && { echo "revoke exits 0 with no warning, and Bob inherits the next version"; exit 1; }; echo "Bob gets nothing"
