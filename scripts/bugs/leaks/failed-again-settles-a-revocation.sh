#!/bin/bash
# Promise: a restored home refuses the revoked until one send with --again settles it.
# Alice revokes Bob and restores her home. A send with --again fails, for a region that has no relays. Then she sends without --again.
# Right: that is refused, as without the failed command (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --relays 4 --users alice,bob,carol,dave,dora
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to bob >/dev/null || exit 2
echo "a passphrase for the test" >passphrase; export BATON_PASSPHRASE_FILE=$W/passphrase
as alice key backup --out backup >/dev/null && rm -r $N/users/alice && as alice key restore backup >/dev/null || exit 2
[ -n "$CONTROL" ] || { as alice send reel --to bob --again --regions mars; echo "that send exits $?"; }
v=$(send reel --to bob)
[ -n "$v" ] && as bob receive $v --out got >/dev/null 2>&1 && { echo "a send that failed has settled the revocation, and Bob has the files"; exit 1; }
echo "the revoked Bob gets nothing"
