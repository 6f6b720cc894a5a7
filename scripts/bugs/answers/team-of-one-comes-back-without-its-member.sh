#!/bin/bash
# No faults. Promise (docs/reference.md): an edit that exits 0 is in effect; adding a team again leaves out only a member who was revoked before the rest.
# Alice revokes the team Sound=bob by its name, and adds it again as Sound=bob,dave.
# Right: Bob receives, as when the team had two members at first (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave
echo 1 >film; id=$(send alice film --to-any Sound=bob${CONTROL:+,carol}) || exit 2
as alice revoke $id --to Sound >/dev/null && as alice add $id --to-any Sound=bob,dave >/dev/null || exit 2
as bob receive $id --out got >/dev/null 2>&1; code=$?
[ $code = 0 ] && { echo "Bob is back with his team"; exit 0; }; [ $code = 3 ] || exit 2
echo "the team was revoked as a whole, but Bob is called revoked alone and stays out"; exit 1
