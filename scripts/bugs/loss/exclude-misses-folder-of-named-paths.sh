#!/bin/bash
# `baton send shoot/*/*.mov --name rushes --exclude /full/shoot/private`: the shell names each file, and the pattern is the full path of a folder that holds one of them.
# The file is sent with no word, and Bob reads it (S5; files.md: "A pattern that matches a folder matches all that is in it"). Sent alone, the same file is refused as excluded.
# So it is for 'shoot/private/', for '/full/shoot/private/*' with a path two levels down, and for a named link to an excluded file.
# Right: it stays out. CONTROL=1 gives the full paths of the files as they were named.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir -p shoot/{day1,private}/cam; echo film | tee shoot/day1/a.mov > shoot/day1/cam/a.mov; echo secret | tee shoot/private/secret.mov > shoot/private/cam/secret.mov
ln -s shoot/private/secret.mov secret.mov; seen=
try(){ # PATTERN CONTROL-PATTERN PATH...
  local pattern=$1; [ -n "${CONTROL:-}" ] && pattern=$2; rm -rf out
  D=$(as alice send "${@:3}" --name rushes --exclude "$pattern" --to bob --again --timeout 60s --json 2>err | tail -1 | jq -r .delivery); grep -i exclude err
  as bob receive "$D" --out out --timeout 60s >/dev/null 2>&1 && [ -f out/rushes/a.mov ] || bad "the receive"
  [ -e out/rushes/secret.mov ] && seen+=" ${pattern/$W//full}"
}
try "$W/shoot/private" "$W/shoot/private/secret.mov" shoot/*/*.mov
try shoot/private/ shoot/private/secret.mov shoot/*/*.mov
try "$W/shoot/private/*" "$W/shoot/private/cam/secret.mov" shoot/*/cam/*.mov
try "$W/shoot/private/secret.mov" "$W/secret.mov" shoot/day1/a.mov secret.mov
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file in spite of --exclude$seen"; exit 1
