#!/bin/bash
# A line of a list names Carol, and has another id in a remark. That id gets the files, mostly in her place, with exit 0 and no warning
# (guide: "a second id in a remark ... is an error that names the line"). CONTROL=1 leaves the remarks out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }; bob=$(id bob) new=$(id carol) old=$(id dave); leaks=0
lists=("bob\ncarol  # was $old, stolen" "bob\nCarol: $old -> $new" "Name,ID\nBob,$bob\nCarol (ask $old)," "Name,ID\nBob,$bob\nCarol,pending (ask $old)" "bob\nCarol <$new>, stolen: <$old>")
[ -z "${CONTROL:-}" ] || lists=("bob\ncarol" "bob\nCarol: $new" "Name,ID\nBob,$bob\nCarol," "Name,ID\nBob,$bob\nCarol,pending" "bob\nCarol <$new>")
for list in "${lists[@]}"; do
  printf "$list\n" > list.txt; echo "$list" > film
  sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
  [ -n "$sent" ] || { grep 'line [23]' err || bad send; continue; }
  rm -rf out; as dave receive "$sent" --out out --timeout 30s >/dev/null 2>&1 && leaks=$((leaks+1))
done
[ $leaks = 0 ] && { echo "the id in the remark gets nothing"; exit 0; }
echo "FAULT: with $leaks of 5 lists, the id in the remark has the files"; exit 1
