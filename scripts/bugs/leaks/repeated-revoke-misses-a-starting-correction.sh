#!/bin/bash
# Promise: a revocation that exits 0 holds for every correction whose send had not ended; a repeated `revoke` counts.
# Bob is revoked in version 1, and added to version 2. While version 3 compares its files, Alice revokes him in version 1 again.
# A pause stands in for a long comparison. Right: Bob does not get version 3, as when the revocation comes just before that send (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --relays 4 --users alice,bob,carol,dave,dora
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to bob >/dev/null || exit 2
echo 2 >reel/new; v2=$(send reel --replaces $v1); [ -n "$v2" ] || exit 2
as alice add $v2 --to bob >/dev/null || exit 2
[ -z "$CONTROL" ] || as alice revoke $v1 --to bob >/dev/null || exit 2
relays=$(jq '.nodes[]|select(.role=="relay").pid' $N/cluster.json); kill -STOP $relays
echo 3 >reel/secret; : >log; BATON_HOME=$N/users/alice $B send reel --replaces $v2 --json --timeout 60s >sent 2>log & pid=$!
until grep -q 'asking the holders' log; do kill -0 $pid || exit 2; sleep .05; done
kill -STOP $pid; kill -CONT $relays
[ -n "$CONTROL" ] || as alice revoke $v1 --to bob >/dev/null || exit 2
kill -CONT $pid; wait $pid || exit 2; grep ^baton: log
as bob receive $(jq -r 'select(.safe).delivery' sent) --out got >/dev/null || { echo "Bob does not get version 3"; exit 0; }
echo "Bob has version 3, though he was revoked while its send ran"; exit 1
