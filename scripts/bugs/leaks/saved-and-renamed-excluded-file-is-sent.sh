#!/bin/bash
# docs/versions.md: a correction "asks if something that was left out has been renamed".
# Version 1 excludes fees.csv. Alice edits it with a program that saves by a rename, as most do, and later renames it.
# Right: the correction stops, or leaves the fees out. CONTROL=1 does not edit it.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 100 film/reel; echo "SECRET 100" >film/fees.csv
V1=$(send film --to bob --exclude fees.csv) || fail version 1
control || sed -i s/100/200/ film/fees.csv
mv film/fees.csv film/fees-final.csv; rnd 101 film/reel
V2=$(send film --replaces $V1) || { grep -- --no-exclude send.log | grep -q hint && { echo "the send asks for the patterns"; exit 0; }; fail version 2; }
as bob receive $V2 --out out >/dev/null 2>&1 || fail receive
! grep -r SECRET out || { echo "FAULT: Bob has the fees"; exit 1; }
