#!/usr/bin/env bash
# Promise (docs/design/commands.md): nothing of a card goes unasked once a person has cancelled its delivery.
# Alice cancels a card's delivery. The card is copied again under another name, with new times, and gains a file.
# Right: autosend holds the copy. With CONTROL=1 the copy keeps the times.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --records 1
once() { as alice autosend dailies --to bob --once --quiet 0s --json 2>auto.log; }
rnd 100000 dailies/A001/secret.mov; touch -d '1 day ago' dailies/A001/secret.mov
first=$(once | jq -r 'select(.event == "handed_off").delivery' | grep .) || fail "version 1: $(cat auto.log)"
as alice cancel "$first" >/dev/null 2>&1 || fail cancel
mv dailies/A001 card
cp -r $(control && echo -p) card dailies/A001-again; rnd 100 dailies/A001-again/report.txt
once >events
grep -q '"handed_off"' events && { echo "the cancelled clip went again, with no question"; exit 1; }
grep -q '"held"' events || fail "the copy is neither sent nor held: $(cat auto.log)"
echo "the copy is held"
