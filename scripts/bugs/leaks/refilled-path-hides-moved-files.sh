#!/bin/bash
# A correction is never more open than the version that it replaces, unless a flag says so.
# Version 1 leaves out current/fees. Alice renames current to ep1, and makes a new current with the same empty folders.
# Right: the send asks for the patterns, or Bob gets no fees. CONTROL=1 makes no new current.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd 1000 show/current/cut.mov; rnd 100 show/current/fees/pay.pdf
V1=$(send show --to bob --exclude current/fees) || fail version 1
mv show/current show/ep1; control || mkdir -p show/current/fees
V2=$(send show --replaces $V1) || { grep -e 'may be what it left out' -e 'hint.*--no-exclude' send.log || fail "$(tail -2 send.log)"; echo "the send asks for the patterns"; exit 0; }
grep warning send.log; as bob receive $V2 --out in >/dev/null || fail receive
find in -name pay.pdf | grep . && { echo "FAULT: Bob has the fees that version 1 left out, and the send only said that it was leaving them out"; exit 1; }
echo "Bob has no fees"
