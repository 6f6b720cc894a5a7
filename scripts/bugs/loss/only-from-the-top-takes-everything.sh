#!/bin/bash
# The package "film" has film.mov, film.wav and cut.edl. The house has edited cut.edl, and fetches the two others again with `--only './film*' --overwrite`.
# That takes the whole package, and replaces the edited cut.edl. files: Patterns, for --exclude and --only: "./mix.wav: that name at the top only"; V5 (other files stay).
# Right: cut.edl stays. CONTROL=1 uses './film.*', which does not match the package's own name.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
mkdir film; for f in film.mov film.wav cut.edl; do echo $f > film/$f; done
pattern='./film*'; [ -n "${CONTROL:-}" ] && pattern='./film.*'
D=$(as alice send film --to bob --json 2>/dev/null | jq -r .delivery); [ ${#D} -gt 20 ] || bad send
as bob receive "$D" --out out >/dev/null 2>&1 || bad receive
echo "a day of editing" > out/film/cut.edl; echo damaged > out/film/film.mov
as bob receive "$D" --out out --only "$pattern" --overwrite 2>err | head -1; cmp -s {,out/}film/film.mov || bad "not mended"; grep warning err
grep -q editing out/film/cut.edl && { echo "the house's edit is still there"; exit 0; }
echo "FAULT: --only '$pattern' replaced cut.edl, which it does not match"; exit 1
