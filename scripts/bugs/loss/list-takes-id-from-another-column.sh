#!/bin/bash
# A crew list has the header "Name,Baton ID,Notes". Dana has no id yet: that cell says "pending", and her notes say "supervisor: ID". `send --to-file` exits 0 with no word of that line,
# and the supervisor gets the files; `contact import` saves the supervisor's id as Dana's. S14; guide: "Any other line ... is an error that names the line".
# Right: an error that names line 3. CONTROL=1 leaves the notes empty.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }
notes="supervisor: $(id carol)"; [ -n "${CONTROL:-}" ] && notes=
as alice contact remove carol >/dev/null || bad contacts
printf 'Name,Baton ID,Notes\nBob,%s,\nDana,pending,%s\n' "$(id bob)" "$notes" > crew.csv; echo secret > film
as alice send film --to-file crew.csv --timeout 60s --json >sent 2>err; rc=$?
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }; [ $rc = 0 ] || bad send; grep warning err
as carol receive "$(jq -r .delivery sent)" --out out --timeout 30s >/dev/null 2>&1 || bad receive
as alice contact import crew.csv 2>&1 | grep Dana
echo "FAULT: an id in the column Notes got the files in Dana's place"; exit 1
