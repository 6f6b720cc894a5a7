#!/bin/bash
# `baton send film mix.wav --name Film --exclude 'film/*.wav'` also leaves out mix.wav, which was named and is not in film/, with no warning. The disk tells cases apart.
# Commit 8591c22 sends it. Right: it arrives. CONTROL=1 calls the package Cut.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; echo film > film/cut.mov; echo guide > film/scratch.wav; echo "the final mix" > mix.wav
name=Film; [ -n "${CONTROL:-}" ] && name=Cut
as alice send film mix.wav --name $name --exclude 'film/*.wav' --to bob --timeout 60s --json >sent 2>err || bad send; grep warning err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || bad receive
[ -e out/$name/mix.wav ] && { echo "the mix arrived"; exit 0; }
echo "FAULT: safe=$(jq .safe sent) with $(grep -c warning err) warnings, and bob has signed for: $(cd out; find $name -type f | xargs)"; exit 1
