#!/bin/bash
# Alice adds Dave while her upload runs. A file is saved meanwhile, so the send exits 5, and she runs it again. The new delivery is not for Dave, and neither run says so
# (guide: "The new one is not for those whom you added with `add`, and it names them"). CONTROL=1 stops the first run before the file is saved.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; head -c 400000000 /dev/urandom > film/a.mov; echo v1 > film/0-notes.txt
BATON_HOME=$W/net/users/alice "$B" send film --to bob --limit 30MB >/dev/null 2>err & run=$!; sleep 3
first=$(as alice sent --json | jq -r 'select(.state=="uploading").delivery'); as alice add "$first" --to dave >/dev/null || bad add
[ -z "${CONTROL:-}" ] || { kill $run; wait $run; }
echo version 2 > film/0-notes.txt
[ -n "${CONTROL:-}" ] || { wait $run; [ $? = 5 ] || bad "the send did not exit 5"; }
second=$(as alice send film --to bob --timeout 60s --json 2>>err | jq -r .delivery); [ -n "$second" ] || bad rerun
cat err; grep -q dave err && { echo "Dave is named"; exit 0; }
as dave show "$second" >/dev/null 2>&1 && { echo "Dave gets it"; exit 0; }
echo "FAULT: Dave's delivery is cancelled, the new one is not for him, and no run names him"; exit 1
