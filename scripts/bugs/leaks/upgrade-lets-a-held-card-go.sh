#!/bin/bash
# CHANGELOG.md: a card that is held at the upgrade stays held.
# Commit bb3da490 sends three cards. It then holds another card under one's name, and Alice allows a second such card.
# Right: this build sends only the allowed one, and the first after a consent. CONTROL=1 does not upgrade.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
OLD=${BATON_BB3DA490:?}
B=$OLD up --relays 4 --records 1
auto() { as alice autosend cards --to bob --exclude '*.tmp' --once --quiet 0s --json 2>>auto.log | jq -r 'select(.event == "handed_off").name' | sort | xargs; }
states() { as alice autosend cards --list --json | jq -r .state | xargs; }
for card in A001 A002 A003; do rnd 5000 cards/$card/monday.mov; rnd 50 cards/$card/x.tmp; done
[ "$(B=$OLD auto)" = "A001 A002 A003" ] || fail "Monday: $(cat auto.log)"
rm -r cards/A00[12]; rnd 6000 cards/A001/tuesday.mov; rnd 7000 cards/A002/tuesday.mov; rnd 50 cards/A001/x.tmp
[ -z "$(B=$OLD auto)" ] && B=$OLD as alice autosend cards --allow A002 >/dev/null || fail "Tuesday: $(cat auto.log)"
! control || B=$OLD
before=$(states) went=$(auto) after=$(states)
as alice autosend cards --allow A001 >/dev/null; later=$(auto)
echo "listed: $before; went: $went; listed: $after; after a consent: $later"
[[ $before == held\ allowed* && $went == A002 && $after == "held sent sent" && $later == A001 ]] || { echo "FAULT: a hold or a consent has not outlasted the upgrade"; exit 1; }
echo "right: the card stayed held"
