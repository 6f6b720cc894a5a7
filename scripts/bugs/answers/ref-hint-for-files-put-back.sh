#!/usr/bin/env bash
# HE7, RF1: a rerun of send heals first. A ref's delivery is lost, and the hint says "put its files back and run this again".
# Alice copies the same bytes back, with new times. Right: the repeat heals, or names `baton heal`. CONTROL=1 keeps the times.
. "${BUGS:?}/prelude.sh"; TIMEOUT=20s
up --relays 3 --records 1 --users alice,bob --time-scale 20
rnd 300000 reel/a.mov; cp -a reel first
D=$(send reel --to bob --ref job-1) || fail send
rm "$N"/relay-?/store/lots/*.lot
await "ask alice custody $D | grep -q '\"verdict\":\"lost\"'"
rm -r reel; cp -r $(control && echo -a) first reel
as alice send reel --to bob --ref job-1 >log 2>&1 && { echo healed; exit 0; }
grep -q 'baton heal' log && { echo "it names heal"; exit 0; }
as alice heal "$D" reel >/dev/null 2>&1 || fail "heal fails too"
echo "heal mends it from these files, but the repeat said: $(tail -n 2 log | xargs)"; exit 1
