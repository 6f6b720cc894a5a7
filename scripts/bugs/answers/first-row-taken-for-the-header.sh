#!/bin/bash
# A crew list has the header "Name,Baton ID,Type". Its first row is of someone whose id is "pending", and whose type is "contact" (or user, person, recipient, to).
# That row is taken for the header: `send --to-file` exits 0 without a word of it, an id in another column counts again, and `contact import` names people by their type.
# S14; guide: "Any other line, an id in another column than the one headed for it ... is an error that names the line". Right: an error for line 2. CONTROL=1 gives that row the type "vendor".
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }
type=contact; [ -n "${CONTROL:-}" ] && type=vendor
as alice contact remove bob >/dev/null && as alice contact remove carol >/dev/null || bad contacts
printf 'Name,Baton ID,Type,Notes\nAnn,pending,%s,\nBob,%s,freelance,\nDana,pending,staff,supervisor: %s\n' $type "$(id bob)" "$(id carol)" > crew.csv; echo secret > film
as alice send film --to-file crew.csv --timeout 60s --json >sent 2>err; rc=$?
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }; [ $rc = 0 ] || bad send; grep warning err
as carol receive "$(jq -r .delivery sent)" --out out --timeout 30s >/dev/null 2>&1 && echo "Dana's supervisor has the files"
as alice contact import crew.csv 2>&1
echo "FAULT: Ann's row was passed over in silence, and served as the header"; exit 1
