#!/bin/bash
# No faults. Promise: a house is known by its name, as a link and as a team, and a send that names a revoked one exits 1 without --again.
# Alice revokes the link North, and sends the correction to a team North.
# Right: it is refused, as when North is a link again (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to carol --to-link North); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to North >/dev/null || exit 2
north=(--to-any North=bob,dave); [ -z "$CONTROL" ] || north=(--to-link North)
echo 2 >reel/new; v2=$(send reel --replaces $v1 --to carol "${north[@]}")
[ -n "$v2" ] && as dave receive $v2 --out got >/dev/null 2>&1 && { echo "the revoked house has the correction, with no --again and no warning"; exit 1; }
echo "the revoked house gets nothing"
