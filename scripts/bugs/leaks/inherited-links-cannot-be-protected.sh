#!/bin/bash
# No faults. The manual: a correction inherits --link-passphrase and --link-expires if you leave them out.
# North has an unused link, and the correction names no recipients. It can weaken the new link, but the flags that protect it exit 2.
# Right: the new link has a passphrase, as when North is named (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to-link North); [ -n "$v1" ] || exit 2
echo 2 >reel/new; send reel --replaces $v1 --link-passphrase --link-expires 3d ${CONTROL:+--to-link North} >/dev/null
[ -n "$(tail -1 out | jq -r '.links[0].passphrase // empty')" ] || { echo "the flags are refused for inherited links"; exit 1; }; echo "the new link has a passphrase"
