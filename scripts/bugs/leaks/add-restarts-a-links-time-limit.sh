#!/bin/bash
# No faults. Promise: a link with --link-expires is useless after the time that the send has printed.
# North has a 20-second link to version 2. Alice revokes its link to version 1, and lets the house back with `add` on version 2, which prints the same link.
# Right: that link has lapsed after 24 seconds, as when the `add` follows no revocation (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to bob --to-link North); [ -n "$v1" ] || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1 --link-expires 20s); [ -n "$v2" ] || exit 2
jq -r 'select(.safe).links[0].link' out >link; jq -r 'select(.safe).links[0].lapses' out
[ -n "$CONTROL" ] || as alice revoke $v1 --to North >/dev/null || exit 2
sleep 14; as alice add $v2 --to-link North --json | jq -r '.links[]?.lapses'; sleep 10
BATON_HOME=$D/guest $B receive link --out got --timeout 20s >/dev/null 2>said || { grep -i lapse said || exit 2; exit 0; }
echo "the link that the send printed works after its time limit"; exit 1
