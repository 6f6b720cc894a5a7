#!/bin/bash
# Alice runs `send shows/film --exclude "$PWD/**/film/contracts"`. The ** stands for folders above the one that is sent, and the pattern goes on with that folder's name.
# The contracts are sent, with no word (S5). Before 234610a they were left out. Right: Bob gets none, or the send fails. CONTROL=1 has * for **.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || exit 2
mkdir -p shows/film/contracts; echo cut > shows/film/cut.mov; echo fees > shows/film/contracts/star.pdf
star='**'; [ -z "${CONTROL:-}" ] || star='*'
id=$(as alice send shows/film --to bob --exclude "$W/$star/film/contracts" --timeout 60s --json 2>err | jq -r .delivery); [ -n "$id" ] || { echo refused; exit 0; }
as bob receive "$id" --out out --timeout 60s >/dev/null 2>&1 || exit 2
[ ! -e out/film/contracts ] || { echo "FAULT: Bob has the contracts; $(grep -c warning err) warnings"; exit 1; }; echo "they were left out"
