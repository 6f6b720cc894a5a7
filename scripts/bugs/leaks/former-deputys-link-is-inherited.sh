#!/bin/bash
# No faults. Promise: if a removed deputy added a recipient, to that version or an older one, the sender must name the recipients.
# The deputy Dora adds the link West to version 1. West uses the new link that version 2 gives it. Alice removes Dora and sends version 3.
# Right: that is refused or leaves West out, as when West has used the first link (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
as alice deputy add dora >/dev/null || exit 2
v1=$(send reel --to bob); [ -n "$v1" ] || exit 2
use() {
  local lock=; jq -r '.. | .passphrase? // empty' out >passphrase; [ ! -s passphrase ] || lock=--link-passphrase-file=passphrase
  as west receive "$(grep -o 'baton-link-[A-Za-z0-9._-]*' out | head -1)" $lock --out first >/dev/null 2>&1 || exit 2
}
as dora add $v1 --to-link West --json >out || exit 2
[ -z "$CONTROL" ] || use
echo 2 >reel/new; v2=$(send reel --replaces $v1); [ -n "$v2" ] || exit 2
[ -n "$CONTROL" ] || use
as alice deputy remove dora >removed 2>&1 || exit 2
grep -q ${v2:0:12} removed || echo "deputy remove does not list West in version 2"
echo 3 >reel/new; v3=$(send reel --replaces $v2)
[ -n "$v3" ] && as west receive $v3 --out got >/dev/null 2>&1 && { echo "the house that the former deputy chose inherits a version that began after her removal"; exit 1; }
echo "the former deputy's house gets nothing"
