#!/bin/bash
# The only id of a line stands in a remark that begins with a date, has a comma, or fills the ID cell. Its owner gets the files and Carol nothing, with exit 0
# (guide: "an id in a remark ... is an error that names the line"). CONTROL=1 has the same remarks in forms that are refused.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
bob=$(as bob id --json | jq -r .id); dave=$(as dave id --json | jq -r .id); wrong=0
lists=("bob\ncarol # 2026-12-01: was $dave" "bob\ncarol # old key, $dave" "bob\ncarol (old key, $dave, stolen)" "bob\ncarol# was $dave" "Name,ID\nBob,$bob\nCarol,pending - ask $dave")
[ -z "${CONTROL:-}" ] || lists=("bob\ncarol # until 2026-12-01: was $dave" "bob\ncarol # old key $dave" "bob\ncarol (old key $dave stolen)" "bob\ncarol # was $dave" "Name,ID\nBob,$bob\nCarol,pending (ask $dave)")
for list in "${lists[@]}"; do
  printf "$list\n" > list.txt; echo "$list" > film
  sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
  [ -n "$sent" ] || { grep 'line [23]' err || bad send; continue; }
  rm -rf out; as dave receive "$sent" --out out --timeout 30s >/dev/null 2>&1 && wrong=$((wrong+1))
done
[ $wrong = 0 ] && { echo "no id is taken from a remark"; exit 0; }
echo "FAULT: with $wrong of 5 lists, the id in the remark has the file"; exit 1
