#!/bin/bash
# Below a title that is not in the first column, or has a comma, a line has two people. One is dropped, with exit 0 and no warning. CONTROL=1 has the title "Recipients,".
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
carol=$(as carol id --json | jq -r .id); drops=0
for list in ",Recipients,\n,bob,carol" ",Recipients,\n,bob,$carol" "Recipients, reel 2\nbob, carol"; do
  printf "$list\n" > list.txt; [ -z "${CONTROL:-}" ] || sed -i '1s/.*/Recipients,/' list.txt; echo "$list" > film
  sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
  [ -n "$sent" ] || { grep 'line [12]' err || bad send; continue; }
  as bob show "$sent" >/dev/null 2>&1 && as carol show "$sent" >/dev/null 2>&1 || drops=$((drops+1))
done
[ $drops = 0 ] && { echo "nobody is dropped"; exit 0; }
echo "FAULT: with $drops of 3 lists, the send exits 0 and one of the two gets nothing"; exit 1
