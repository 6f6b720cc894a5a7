#!/bin/bash
# No faults. Promise (docs/versions.md): a house is known "whatever its capitals", and is revoked once a version has nobody left for it.
# The deputy replaces North's link in version 1, and types the name as "north".
# Right: version 2 has a link for the house, as when she types "North" (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; echo 1 >reel/film
as alice deputy add dora >/dev/null || exit 2
v1=$(send reel --to bob --to-link North); [ -n "$v1" ] || exit 2
name=north; [ -z "$CONTROL" ] || name=North
as dora revoke $v1 --to North >/dev/null && as dora add $v1 --to-link $name >/dev/null || exit 2
echo 2 >reel/new; [ -n "$(send reel --replaces $v1)" ] || exit 2
jq -r '.links[]?.name' out | grep -qi north && { echo "the house has version 2"; exit 0; }
echo "version 2 leaves out a house whose link stands in version 1"; exit 1
