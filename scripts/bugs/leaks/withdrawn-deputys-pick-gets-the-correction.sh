#!/bin/bash
# A deputy's key is stolen, and adds Eve to Alice's delivery. The operator withdraws the deputy, which is all that "If your key is lost or stolen" asks for.
# Promises: a former deputy's recipients are not inherited unless the sender names them; a withdrawn deputy can do nothing.
# Right: `send --replaces` refuses or warns of Eve, as after `deputy remove` (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4 --users alice,bob,dora,eve
head -c 300000 /dev/urandom >film; as alice deputy add dora >/dev/null && d=$(send alice film --to bob) && as dora add $d --to eve >/dev/null || exit 2
$B network withdraw --dir $N dora >/dev/null || exit 2
[ -z "$CONTROL" ] || as alice deputy remove dora >/dev/null || exit 2
head -c 300000 /dev/urandom >film; e=$(send alice film --replaces $d); cat said
[ -n "$e" ] || { as alice send film --replaces $d 2>&1 | grep -i deputy || exit 2; exit 0; }
grep -qw eve <(grep warning said) && { echo "the send warns of Eve"; exit 0; }
as eve receive $e --out got >/dev/null 2>&1 && cmp film got/film || { echo "Eve gets nothing"; exit 0; }
echo "Eve, whom only the withdrawn key had added, has the new version, and the send gave no warning of her"; exit 1
