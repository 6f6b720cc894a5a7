#!/bin/bash
# Alice runs `send shows/film --exclude '**/shows/**/*.key'` (or the same after "$PWD/"). The second ** begins above the folder that is sent, and goes on inside it.
# Keys at the top are left out, and those in its folders are sent, with no word (S5). Right: Bob gets none, or the send fails. CONTROL=1 leaves the first ** out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || exit 2
mkdir -p shows/film/reel; echo cut > shows/film/cut.mov; echo secret | tee shows/film/top.key > shows/film/reel/deep.key
first='**/'; [ -z "${CONTROL:-}" ] || first=
id=$(as alice send shows/film --to bob --exclude "$W/${first}shows/**/*.key" --timeout 60s --json 2>err | jq -r .delivery); [ -n "$id" ] || { echo refused; exit 0; }
as bob receive "$id" --out out --timeout 60s >/dev/null 2>&1 || exit 2
keys=$(find out -name '*.key'); [ -z "$keys" ] || { echo "FAULT: Bob has" $keys"; $(grep -c warning err) warnings"; exit 1; }; echo "they were left out"
