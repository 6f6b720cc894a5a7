#!/bin/bash
# docs/versions.md: a correction inherits the patterns, and asks only if something that was left out has been renamed.
# An excluded file is a hard link of one that version 1 has sent. Nothing is renamed. Right: the correction goes. CONTROL=1 makes it a copy.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 100 film/reel; rnd 100 film/logo; if control; then cp film/logo film/logo.bak; else ln film/logo film/logo.bak; fi
V1=$(send film --to bob --exclude '*.bak') || fail version 1
rnd 101 film/reel
send film --replaces $V1 || { echo "FAULT: $(grep 'another name' send.log)"; exit 1; }
echo "the correction is sent"
