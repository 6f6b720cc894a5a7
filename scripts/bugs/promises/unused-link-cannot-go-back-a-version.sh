#!/bin/bash
# docs/versions.md: going back with --overwrite replaces the files of a later version that this home has received.
# A house has a link for each of two versions. It receives version 2, and then goes back by the link of version 1.
# Right: the untouched folder becomes version 1. CONTROL=1 first uses that link in another folder.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
house(){ BATON_HOME=$W/house "$B" receive "$(jq -r 'select(.safe).links[0].link' $1)" "${@:2}" --timeout 60s; }
rnd 3000 film/a; as alice send film --to bob --to-link North --json >first 2>/dev/null || fail version 1
cp -a film v1; rnd 3100 film/a; as alice send film --replaces "$(jq -r 'select(.safe).delivery' first)" --json >second 2>/dev/null || fail version 2
house second --out in >/dev/null || fail receive
control && { house first --out elsewhere >/dev/null || fail control; }
house first --out in --overwrite && diff -r v1 in/film || { echo "FAULT: the files that this home received as version 2 \"can't be shown to be another version's\""; exit 1; }
echo "the folder is version 1 again"
