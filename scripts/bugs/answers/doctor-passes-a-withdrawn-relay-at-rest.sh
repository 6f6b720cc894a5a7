#!/bin/bash
# A relay that works at night is withdrawn, and its volunteer runs `doctor` by day. Promise (O15): `doctor` exits 1 on a problem.
# Right: it exits 1, as it does within the relay's hours (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 3; stop relay-0
from='+2 hours'; [ -n "$CONTROL" ] && from='-2 hours'
$B relay set --dir $N/relay-0 --hours $(date -d "$from" +%T)-$(date -d '+8 hours' +%T) >/dev/null || exit 2
start relay-0; settle relay-0; sleep 3; $B network withdraw --dir $N volunteer-0 --undrained >/dev/null || exit 2; sleep 3
$B doctor --dir $N/relay-0 >said 2>&1; code=$?; grep -v ^ok said; grep -q '^ok *process' said || exit 2
echo "the relay is withdrawn for good, and doctor exits $code"; [ $code = 1 ]
