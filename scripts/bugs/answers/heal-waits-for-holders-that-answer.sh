#!/usr/bin/env bash
# Promise (docs/design/custody.md, Healing): a gift needs one surviving lot; if too few are left, heal exits with 1 and names the home that can heal.
# Every copy of every lot is damaged in one row, and all relays are up. Carol, a recipient with the file, heals. CONTROL=1 spares four lots.
# She must wait while the record nodes are in their first minute. Right: she is told that, and the command then exits with 0 or 1.
# Bug: she is told that relays "do not answer".
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
TIMEOUT=60s
rnd 6000000 film
id=$(send film --to bob --to carol) || fail send
as carol receive "$id" --out c >/dev/null 2>&1 || fail receive
for f in "$N"/relay-?/store/lots/*.lot; do
  control && [[ $f == *$id-[0-3]-* ]] && continue
  printf damaged | dd of="$f" bs=1 seek=$(($(stat -c %s "$f") - 20000)) conv=notrunc status=none
done
TIMEOUT=20s as carol heal "$id" c/film >healed 2>&1
tail -n 3 healed
if grep -q 'do not answer' healed; then
  network '.relays_up == 3' 5 || fail "a relay is down"
  echo "BUG: all relays are up, and heal waits for them to answer"; exit 1
fi
TIMEOUT=90s as carol heal "$id" c/film >healed 2>&1; code=$?
tail -n 3 healed; echo "heal exits $code"
((code <= 1))
