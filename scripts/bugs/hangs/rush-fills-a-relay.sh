#!/usr/bin/env bash
# 300 sends and their downloads among 60 relays, in the model, since real processes need 36 machines for that.
# Right: no relay closes a connection that is in use to make room. It takes one core for 14 minutes.
. "${BUGS:?}/prelude.sh"
set -u
report=$(timeout 850 "$BATONLAB" seeded busy --seed 7501 2>&1) # a stopped run still reports
if grep -o '[0-9]* connections that were in use closed for room' <<<"$report"; then
  exit 1
fi
grep '^0 of 1 runs broke a promise' <<<"$report" || { echo "the run did not end"; exit 2; }
