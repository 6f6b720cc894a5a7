#!/bin/bash
# docs/scripting.md: a path that is not UTF-8 is escaped in the JSON, and the list of changes is what happened on the disk.
# A correction adds one file and removes another, whose Latin-1 names differ in one accent. Right: `changes` tells them apart. CONTROL=1 uses UTF-8.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || fail network
old=$'sc\xe9ne'; new=$'sc\xe8ne'; control && { old=scéne; new=scène; }
rnd 1000 film/a; rnd 1000 "film/$old"; V1=$(send film --to bob) && as bob receive $V1 --out in >/dev/null || fail version 1
mv "film/$old" "film/$new"; V2=$(send film --replaces $V1) && as bob receive $V2 --out in --overwrite --json >got || fail version 2
jq -e '.changes | .added != .removed' got >/dev/null && { echo "the names can be told apart"; exit 0; }
echo "FAULT: one name, which no file has, is both added and removed: $(jq -ac '.changes | {added, removed}' got)"; exit 1
