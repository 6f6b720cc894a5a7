#!/bin/bash
# docs/versions.md: a send asks for the patterns if a new path has the name of something that a pattern with a slash has left out.
# Version 1 leaves out office/fees and '*/*.bak'. Alice moves fees, which has a .bak file in it, up to the top.
# Right: the send asks for the patterns, or Bob gets no fees. CONTROL=1 has no .bak file in fees.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd 1000 show/edit/cut.mov; rnd 100 show/edit/cut.bak; rnd 100 show/office/fees/pay.pdf; control || rnd 100 show/office/fees/pay.bak
V1=$(send show --to bob --exclude office/fees --exclude '*/*.bak') || fail version 1
mv show/office/fees show/fees
V2=$(send show --replaces $V1) || { grep 'hint.*--no-exclude' send.log || fail "$(tail -2 send.log)"; echo "the send asks for the patterns"; exit 0; }
grep warning send.log; as bob receive $V2 --out in >/dev/null || fail receive
find in -name pay.pdf | grep . && { echo "FAULT: Bob has the fees that version 1 left out"; exit 1; }
echo "Bob has no fees"
