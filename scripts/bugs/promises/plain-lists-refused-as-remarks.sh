#!/bin/bash
# Lists that da7122e took, with one id for one person, are refused: "its id stands in a remark". Some have it under the heading ID. CONTROL=1 leaves out the # and the brackets.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
bob=$(as bob id --json | jq -r .id); refused=0
for list in "| Name | Channel | ID |\n|---|---|---|\n| Bob | #grade | \`$bob\` |" "Name,Phone,Baton ID\nBob,#N/A,Bob <$bob>" "Bob (Baton: $bob)" "Bob (public key: $bob)" "Bob #grade <$bob>"; do
  printf "$list\n" > list.txt; [ -z "${CONTROL:-}" ] || sed -i 's/[#()]//g' list.txt; echo "$list" > film
  sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
  [ -n "$sent" ] || { grep 'line [123]' err || bad send; refused=$((refused+1)); continue; }
  as bob show "$sent" >/dev/null 2>&1 || bad show
done
[ $refused = 0 ] && { echo "all are taken"; exit 0; }
echo "FAULT: $refused of 5 lists are refused"; exit 1
