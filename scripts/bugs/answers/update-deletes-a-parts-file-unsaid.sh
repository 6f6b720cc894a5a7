#!/bin/bash
# docs/versions.md: an update "lists the files that were added, changed and removed".
# Bob has version 1, and takes only the new trailer of version 2. Version 3 cuts the trailer, and he updates to it.
# Right: the trailer stays, or is listed as removed. CONTROL=1 takes all of version 2.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2500000 film/reel.mov
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rnd 2500000 film/trailer.mov; rnd 2600000 film/reel.mov; only=(--only trailer.mov); control && only=()
V2=$(send film --replaces $V1) && as bob receive $V2 --out out --overwrite "${only[@]}" >/dev/null 2>&1 && [ -e out/film/trailer.mov ] || fail version 2
rm film/trailer.mov; V3=$(send film --replaces $V2) || fail version 3
as bob receive $V3 --out out --overwrite >log 2>&1; rc=$?; tail -8 log
[ -e out/film/trailer.mov ] || grep -q trailer.mov log && { echo "the trailer is there, or is named"; exit 0; }
echo "FAULT: exit $rc; the trailer was deleted, and the output says $(grep -oE '[0-9]+ removed' log)"; exit 1
