#!/usr/bin/env bash
# Promise (docs/scripting.md): another card under an old name is a new card, and goes to whom the command names.
# A slot holds a large template and a small spot. Alice adds Carol to the first job. The next job has the same template.
# Right: Carol does not get the next job unasked. With CONTROL=1 the template is small.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --records 1 --users alice,bob,carol
once() { as alice autosend outbox --to bob --once --quiet 0s --json 2>auto.log; }
rnd "$(control && echo 100 || echo 200000)" outbox/slot/template.mov; rnd 20000 outbox/slot/spot.mov
first=$(once | jq -r 'select(.event == "handed_off").delivery' | grep .) || fail "the first job: $(cat auto.log)"
as alice add "$first" --to carol >/dev/null 2>&1 || fail add
rnd 30000 outbox/slot/spot.mov
once >events
grep -q '"held"' events && { echo "the next job is held"; exit 0; }
next=$(jq -r 'select(.event == "handed_off").delivery' events | grep .) || fail "the next job: $(cat auto.log)"
as carol receive "$next" --out got >/dev/null 2>&1
case $? in
  3) echo "the next job is not for Carol" ;;
  0) echo "Carol got the next job, as a correction of hers"; exit 1 ;;
  *) fail "Carol's receive" ;;
esac
