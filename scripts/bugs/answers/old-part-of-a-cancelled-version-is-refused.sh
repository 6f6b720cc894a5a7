#!/bin/bash
# In the home that received it, an untouched folder of commit 9f0f77b updates with no extra step.
# With that commit, Bob took only the sound of version 1. Alice cancels it, and sends version 2. He upgrades, and asks for the new sound.
# Right: he gets it. CONTROL=1 uses this program throughout.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
first=$BATON_9F0F77B; control && first=$B
for d in picture sound titles; do rnd 2500000 film/$d/reel; done
V1=$(send film --to bob) && B=$first as bob receive $V1 --out out --only sound >/dev/null 2>&1 || fail version 1
rnd 2600000 film/sound/reel; as alice cancel $V1 >/dev/null 2>&1 && V2=$(send film --replaces $V1) || fail version 2
as bob receive $V2 --out out --only sound --overwrite && cmp film/sound/reel out/film/sound/reel || { echo "FAULT: a file that nobody has touched is refused"; exit 1; }
echo "the part is updated"
