#!/bin/bash
# Promise: a correction inherits its links' protections. Version 1 has a link with a passphrase. The last release begins a correction that names
# that house, and is killed before it shows any link. Alice upgrades and runs it again.
# Right: the link needs a passphrase, or the send warns or refuses; as when this release begins it (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
NEW=${BATON:?}; B=${BATON_9F0F77B:?}
$NEW dev up --dir $N --format 2 --relays 4 >/dev/null || exit 2
mkdir reel; head -c 100000 /dev/urandom >reel/film
v1=$(as alice send reel --to-link North --link-passphrase --link-expires 2d --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || exit 2
head -c 3000000 /dev/urandom >reel/scene
[ "$CONTROL" ] && B=$NEW
BATON_HOME=$N/users/alice $B send reel --replaces $v1 --to-link North --limit 50kB >/dev/null 2>&1 & sending=$!
until as alice sent --json 2>/dev/null | jq -e 'select(.replaces).recipients[0]' >/dev/null; do ((SECONDS < 200)) || { kill $sending; exit 2; }; sleep 0.1; done
kill -9 $sending; wait $sending 2>/dev/null && exit 2
B=$NEW
as alice send reel --replaces $v1 --to-link North --json >result 2>said; code=$?
grep -i passphrase said && exit 0
link=$(jq -er 'select(.safe).links[0].link' result) && [ $code = 0 ] || exit 2
as stranger receive $link --out in </dev/null >/dev/null 2>said || { grep -i passphrase said && exit 0; exit 2; }
cmp reel/scene in/reel/scene || exit 2
echo "the upgraded send shows a link that gives the files without a passphrase, and warns of nothing"; exit 1
