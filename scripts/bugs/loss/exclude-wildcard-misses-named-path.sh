#!/bin/bash
# `baton send day*/* --name rushes --exclude '/full/day*/contract.txt'`: the shell names each file, and the pattern is the path of one of them, with a wildcard in its beginning.
# The file is sent with no word, and Bob reads it (S5; files.md, Patterns: "also with wildcards in its beginning"). So it is with 'day*/contract.txt', and for a named folder.
# Right: it stays out. CONTROL=1 writes day1 for day*.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir -p day1/private day2; echo film | tee day1/a.mov > day2/b.mov; echo fees | tee day1/contract.txt > day1/private/fees.txt; seen=; day='day*'
[ -n "${CONTROL:-}" ] && day=day1
for pattern in "$W/$day/contract.txt" "$day/contract.txt" "$W/$day/private"; do
  D=$(as alice send day*/* --name rushes --exclude "$pattern" --to bob --again --timeout 60s --json 2>err | tail -1 | jq -r .delivery); grep -i exclude err; rm -rf out
  as bob receive "$D" --out out --timeout 60s >/dev/null 2>&1 && [ -f out/rushes/a.mov ] || bad "the receive"
  [ -e "out/rushes/${pattern##*/}" ] && seen+=" ${pattern/$W//full}"
done
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file in spite of --exclude$seen"; exit 1
