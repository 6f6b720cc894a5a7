#!/bin/bash
# A list with no header, or only "ID", has a remark that names the id which a person had before. That id gets the files too, with exit 0 and no warning
# (guide: "Each line has an id ... Any other line ... is an error that names the line"). Under "Name,ID" the same line is refused. CONTROL=1 has that header.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }; bob=$(id bob) new=$(id carol) old=$(id dave); leaks=0
for list in "Bob: $bob\nCarol: $new (was $old, stolen)" "$bob\n$new  # replaces $old" "Bob,$bob,\nCarol,$new,do not use $old"; do
  { [ -z "${CONTROL:-}" ] || echo Name,ID; printf "$list\n"; } > list.txt; echo "$list" > film
  sent=$(as alice send film --to-file list.txt --timeout 60s --json 2>err | jq -r .delivery)
  [ -n "$sent" ] || { grep 'line [23]' err || bad send; continue; }
  rm -rf out; as dave receive "$sent" --out out --timeout 30s >/dev/null 2>&1 && leaks=$((leaks+1))
done
[ $leaks = 0 ] && { echo "the old id gets nothing"; exit 0; }
echo "FAULT: with $leaks of 3 lists, the id in the remark has the files"; exit 1
