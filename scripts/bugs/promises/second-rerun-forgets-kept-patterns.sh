#!/bin/bash
# Alice sends with two patterns, reruns with one, and reruns with both again.
# Right: the correction inherits them. CONTROL=1 has no rerun with one.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 100 film/reel; rnd 100 film/private/fees
V1=$(send film --to bob --exclude private --exclude '*.tmp') || fail version 1
control || [ "$(send film --to bob --exclude private)" = $V1 ] || fail rerun
[ "$(send film --to bob --exclude private --exclude '*.tmp')" = $V1 ] || fail rerun
rnd 101 film/reel; as alice send film --replaces $V1 || exit 1
