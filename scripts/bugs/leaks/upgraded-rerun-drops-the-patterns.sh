#!/bin/bash
# docs/versions.md: a correction leaves out what the earlier version left out.
# 9f0f77b sends version 1 with --exclude private. After the upgrade, while private is elsewhere, Alice repeats the send with no pattern, which makes no new delivery.
# She moves private back, and corrects. Right: the correction stops, or leaves the fees out. CONTROL=1 has no rerun.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 100 film/reel; rnd 100 film/private/fees
V1=$(B=${BATON_9F0F77B:?}; send film --to bob --exclude private) || fail version 1
mv film/private .
control || [ "$(send film --to bob)" = $V1 ] || fail rerun
mv private film; rnd 101 film/reel
V2=$(send film --replaces $V1) || { grep -- --no-exclude send.log | grep -q hint && { echo "the send asks for the patterns"; exit 0; }; fail version 2; }
as bob receive $V2 --out out >/dev/null 2>&1 || fail receive
[ -z "$(find out -name fees)" ] || { grep -i warn send.log; echo "FAULT: Bob has the fees"; exit 1; }
echo "the fees are left out"
