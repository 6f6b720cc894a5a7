#!/bin/bash
# The working folder has been deleted, as can happen to a shell, a script or a long-running `baton ui`. A send of full paths with --exclude '**/cache/*.tmp' then takes everything for excluded:
# several paths are handed off as an empty folder, with exit 0, and one path exits 2. Commit 8591c22 sends the files. CONTROL=1 keeps the working folder.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film mix scratch; echo film > film/cut.mov; echo sound > mix/mix.wav
cd scratch; [ -n "${CONTROL:-}" ] || rmdir "$W/scratch"
as alice send "$W/film" "$W/mix" --name Cut --exclude '**/cache/*.tmp' --to bob --timeout 60s --json >"$W/sent" 2>"$W/err" || { cat "$W/err"; bad send; }; cd "$W"; grep warning err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || bad receive
[ -e out/Cut/film/cut.mov ] && [ -e out/Cut/mix/mix.wav ] && { echo "the files arrived"; exit 0; }
echo "FAULT: the send said safe=$(jq .safe sent), and bob has signed for: $(cd out; find Cut | xargs)"; exit 1
