#!/bin/bash
# A correction is never more open than the version that it replaces, unless a flag says so.
# Version 1 leaves out office/fees. Alice takes office out of the folder for version 2, and puts it back as admin for version 3.
# Right: the send asks for the patterns, or Bob gets no fees. CONTROL=1 sends no version in between.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 1000 show/cut.mov; rnd 100 show/office/fees/pay.pdf
V=$(send show --to bob --exclude office/fees) || fail version 1
mv show/office aside; control || V=$(send show --replaces $V) || fail version 2
mv aside show/admin; V1=$V
V2=$(send show --replaces $V1) || { grep -e 'may be what it left out' -e 'hint.*--no-exclude' send.log || fail "$(tail -2 send.log)"; echo "the send asks for the patterns"; exit 0; }
grep warning send.log; as bob receive $V2 --out in >/dev/null || fail receive
find in -name pay.pdf | grep . && { echo "FAULT: Bob has the fees that version 1 left out, and the send only said that it was leaving them out"; exit 1; }
echo "Bob has no fees"
