#!/bin/bash
# People with no id yet stand below the header, and a later row is taken for a better header: the same header again, for the next house, or a row whose first cell is "Contact" or "Person".
# All down to that row are dropped, with exit 0 and no word (S14; guide: any other line "is an error that names the line"). CONTROL=1 puts a person with an id first.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }; bob=$(id bob) carol=$(id carol); echo film > film; dropped=0
try(){ printf "$1\n${CONTROL:+$2\n}$3\n" > list.csv
  if as alice send film --to-file list.csv --timeout 60s >/dev/null 2>err; then grep -q 'line ' err || { dropped=$((dropped+1)); echo "dropped Erin: $1"; }; else grep 'line ' err || bad send; fi; }
try "North Post,\nName,Baton ID" "Bob,$bob" "Erin,pending\n,\nSouth Sound,\nName,Baton ID\nCarol,$carol"
try "Role,Name,Baton address" "Grade,Bob,$bob" "Contact,Erin,pending\nGrade,Carol,$carol"
try "Type,Name,Baton address" "Person,Bob,$bob" "Person,Erin,\nPerson,Carol,$carol"
[ $dropped = 0 ] && { echo "each list is refused at Erin's line"; exit 0; }
echo "FAULT: $dropped of 3 sends exit 0 without Erin, and do not say so"; exit 1
