#!/bin/bash
# docs/versions.md: an update replaces only files that have an earlier version's bytes.
# With commit 9f0f77b, Bob's receive into out is killed. He takes the sound elsewhere, tags it (size and time stay), moves it into out,
# and receives the titles there. He upgrades, and updates. Right: the tagged file is refused. CONTROL=1 has no killed receive.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
for d in picture sound titles; do rnd 5000000 film/$d/reel; done
V1=$(send film --to bob) && mkdir out || fail version 1
control || B=$BATON_9F0F77B killed out $V1 --out out --only titles
B=$BATON_9F0F77B as bob receive $V1 --out desk --only sound >/dev/null 2>&1 || fail sound
printf MYTAG | dd of=desk/film/sound/reel bs=1 seek=2500000 conv=notrunc status=none; touch -r film/sound/reel desk/film/sound/reel
mv desk/film out; sleep 1
B=$BATON_9F0F77B as bob receive $V1 --out out --only titles || fail titles
rnd 5100000 film/sound/reel; V2=$(send film --replaces $V1) || fail version 2
as bob receive $V2 --out out --overwrite; echo "exit $?"
grep -rq MYTAG out || { echo "FAULT: Bob's tagged file is replaced"; exit 1; }
echo "the tagged file stays"
