#!/bin/bash
# A list has the line "carol was ID", with Dave's id. Dave gets the files. Right: the line is refused, as "carol: was ID" is (CONTROL=1).
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,carol,dave >/dev/null 2>&1 || exit 2
echo film > film; echo "carol${CONTROL:+:} was $(as dave id --json | jq -r .id)" > list.txt
sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
[ -n "$sent" ] || { grep 'line 1' err || exit 2; exit 0; }
as dave show "$sent" >/dev/null 2>&1 || { echo "Dave gets nothing"; exit 0; }
echo "FAULT: Dave has the delivery"; exit 1
