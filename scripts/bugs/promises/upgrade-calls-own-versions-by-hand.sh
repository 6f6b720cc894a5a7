#!/bin/bash
# CHANGELOG, Upgrade; docs/scripting.md: `by_hand` means that you have corrected it. Nobody sends by hand here.
# Under bb3da490 a card is renamed, and two late files go as corrections. After the upgrade a third comes.
# Right: it goes. CONTROL=1 leaves the rename out.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --users alice,bob
auto() { as alice autosend cards --to bob --once --quiet 1s --every 1s >auto.log 2>&1; }
old() { B=${BATON_BB3DA490:?} auto || fail "the old release: $(cat auto.log)"; }
card=cards/A001; rnd 50000 $card/clip.mov; old
control || { mv $card cards/A001_ok; card=cards/A001_ok; old; }
rnd 11 $card/1.txt; old; rnd 12 $card/2.txt; old
rnd 13 $card/3.txt; auto || { echo "FAULT: exit $?: $(grep -m 1 -o 'held.*' auto.log)"; exit 1; }
echo "right: it has gone"
