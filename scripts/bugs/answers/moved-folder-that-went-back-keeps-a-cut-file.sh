#!/bin/bash
# Version 2 cuts a scene and adds a file. Bob updates, moves the folder, goes back to version 1, and updates again.
# Right: the scene goes, since baton itself had brought it back. CONTROL=1 does not move the folder.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
get(){ as bob receive $1 --out "${@:2}" || fail receive; }
rnd 3000 film/reel; rnd 3000 film/scene; V1=$(send film --to bob,carol) || fail version 1
rm film/scene; rnd 100 film/new; V2=$(send film --replaces $V1) || fail version 2
first=first; control && first=out
get $V1 $first; get $V2 $first --overwrite; control || mv first out
get $V1 out --overwrite; get $V2 out --overwrite
[ ! -f out/film/scene ] || { echo "FAULT: exit 0, and the cut scene stays"; exit 1; }
echo "the scene is gone"
