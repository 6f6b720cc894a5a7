#!/bin/bash
# Promise: a rerun makes no edit, also after an upgrade.
# With the last release, Alice revokes the team Sound in version 1, and begins version 2 for it with --again. She stops that, upgrades and runs it again.
# Right: Bob receives version 2 for Sound, as when this build began it (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --format 2 --relays 4 --users alice,bob,carol,dave,dora
NEW=$B; [ -n "$CONTROL" ] || B=${BATON_9F0F77B:?}
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to carol --to-any Sound=bob,dave); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to Sound >/dev/null || exit 2
head -c 4000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to carol --to-any Sound=bob,dave --again)
begin "${second[@]}"; kill $pid; wait $pid
B=$NEW; v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
as bob receive $v2 --out got >/dev/null && { echo "Sound has version 2"; exit 0; }
grep -q 'revoked during' said || exit 2
echo "the rerun has revoked the team that --again had let in"; exit 1
