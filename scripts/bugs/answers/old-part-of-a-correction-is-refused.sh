#!/bin/bash
# In the home that received it, an untouched folder of commit 9f0f77b updates with no extra step.
# With that commit, Bob took only the sound of version 2, which borrows from version 1. He upgrades, and updates a copy to version 3.
# Right: he gets the new sound. CONTROL=1 uses this program throughout.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
first=$BATON_9F0F77B; control && first=$B
for d in picture sound titles; do rnd 5500000 film/$d/reel; done
V1=$(send film --to bob) || fail version 1
rnd 2600000 film/titles/reel; V2=$(send film --replaces $V1) && B=$first as bob receive $V2 --out in --only sound >/dev/null 2>&1 || fail version 2
cp -a in out; rnd 5600000 film/sound/reel; V3=$(send film --replaces $V2) || fail version 3
as bob receive $V3 --out out --only sound --overwrite && cmp film/sound/reel out/film/sound/reel || { echo "FAULT: a file that nobody has touched is refused"; exit 1; }
echo "the part is updated"
