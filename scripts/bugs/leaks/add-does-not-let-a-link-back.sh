#!/bin/bash
# No faults. Promise: `add` with the name of a revoked house, on any version, lets it back.
# North uses its link to version 2. Alice revokes its unused link to version 1, and then adds North to version 2, which exits 0.
# Right: version 3 is for North, as when North is a team (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
north=(--to-link North); [ -z "$CONTROL" ] || north=(--to-any North=dave)
v1=$(send reel --to bob "${north[@]}"); [ -n "$v1" ] || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1); [ -n "$v2" ] || exit 2
as dave receive "$(tail -1 out | jq -r '.links[0].link // .delivery')" --out got2 >/dev/null 2>&1 || exit 2
as alice revoke $v1 --to North >/dev/null && as alice add $v2 "${north[@]}" >/dev/null || exit 2
echo 3 >reel/new; v3=$(send reel --replaces $v2); [ -n "$v3" ] || exit 2
as dave receive $v3 --out got3 >/dev/null 2>&1 || { echo "add exits 0, and North is still left out as revoked"; exit 1; }; echo "North has version 3"
