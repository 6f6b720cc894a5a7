#!/bin/bash
# docs/versions.md: if two corrections are uploaded at the same time, "the later send warns you, and you cancel one of them".
# Two corrections of the same size are sent at once, up to five times. Right: one of each pair warns. CONTROL=1 slows one of them down.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || fail network
limit=1MB; control && limit=400kB
for try in 1 2 3 4 5; do
  rnd 1000 a$try/film; rnd 1000000 b$try/film; rnd 1000000 c$try/film; V1=$(send a$try/film --to bob) || fail version 1
  send b$try/film --replaces $V1 --limit $limit 2>b.log & pid=$!
  send c$try/film --replaces $V1 --limit 1MB 2>c.log && wait $pid || fail twins
  grep 'another send' b.log c.log || { echo "FAULT: both corrections are handed off as version 2, and neither send warns"; exit 1; }
done
echo "one send of each pair warns"
