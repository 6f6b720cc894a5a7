#!/bin/bash
# A correction is never more open than the version that it replaces, unless a flag says so.
# Version 1 leaves out office/fees/*. January's sheet gives way to February's, and Alice renames office to admin.
# Right: the send asks for the patterns, or Bob gets no fees. CONTROL=1 keeps January's sheet too.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd 1000 show/cut.mov; rnd 100 show/office/fees/january/pay.pdf
V1=$(send show --to bob --exclude 'office/fees/*') || fail version 1
rnd 100 show/office/fees/february/pay.pdf; control || rm -r show/office/fees/january
mv show/office show/admin
V2=$(send show --replaces $V1) || { grep -e 'may be what it left out' -e 'hint.*--no-exclude' send.log || fail "$(tail -2 send.log)"; echo "the send asks for the patterns"; exit 0; }
grep warning send.log; as bob receive $V2 --out in >/dev/null || fail receive
find in -name pay.pdf | grep . && { echo "FAULT: Bob has the fees that version 1 left out, and the send only said that it was leaving them out"; exit 1; }
echo "Bob has no fees"
