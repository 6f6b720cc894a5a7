#!/bin/bash
# A correction inherits the patterns. Version 1 leaves out '*/audio/*.tmp'. Alice adds an episode whose audio has no .tmp file.
# Nothing has moved, and the pattern covers the new folder. Right: the send works. CONTROL=1 has a .tmp file there.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 100 show/ep1/audio/one.wav; rnd 100 show/ep1/audio/one.tmp
V1=$(send show --to bob --exclude '*/audio/*.tmp') || fail version 1
rnd 100 show/ep2/audio/two.wav; control && rnd 100 show/ep2/audio/two.tmp
send show --replaces $V1 || { cat send.log; echo "FAULT: a new episode is refused, though no folder named audio was ever left out"; exit 1; }
echo "the correction is sent"
