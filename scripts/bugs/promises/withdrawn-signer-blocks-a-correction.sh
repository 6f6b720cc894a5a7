#!/bin/bash
# Carol has signed for version 1, and later leaves, so the operator withdraws her. Promise: `send --replaces` goes to the earlier version's recipients.
# Right: the correction goes to Bob with a warning, as a resumed one does, or the error names Carol and a way on. CONTROL=1: nobody is withdrawn. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4 --users alice,bob,carol
head -c 300000 /dev/urandom >film; d=$(send alice film --to bob,carol) && as carol receive $d --out got >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || $B network withdraw --dir $N carol >/dev/null || exit 2
echo more >>film; as alice send film --replaces $d >said 2>&1 && { echo "the correction is handed off"; exit 0; }
cat said; grep -qw carol said && grep -qe '--to\|revoke' said && exit 0
echo "nobody gets the correction, and the error names neither Carol nor a way on"; exit 1
