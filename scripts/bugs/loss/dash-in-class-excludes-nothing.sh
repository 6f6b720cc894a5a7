#!/bin/bash
# `baton send film --exclude '*[-_]private.*'`: a dash at either end of a class is a plain dash to every shell, rsync, tar and git. baton takes the pattern for malformed, so it matches
# nothing, nothing is said, and Bob gets the files (S5; files.md, Patterns: they "take *, ?, [...] and [!...]"). So it is with '[_-]' and with '[[:digit:]]'.
# Right: the shell's meaning, or a refusal. CONTROL=1 writes [\-_] and [0-9].
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir film; echo wanted > film/A.mov; echo secret > film/fees2_private.txt; seen=
patterns=('*[-_]private.*' '*[_-]private.*' 'fees[[:digit:]]*'); [ -n "${CONTROL:-}" ] && patterns=('*[\-_]private.*' 'fees[0-9]*')
for pattern in "${patterns[@]}"; do
  [ "$(compgen -G "film/$pattern")" = film/fees2_private.txt ] || bad "the shell reads $pattern otherwise"
  rm -rf out; as alice send film --exclude "$pattern" --to bob --again --timeout 60s --json >sent 2>err; [ $? = 2 ] && continue; grep -i 'exclude\|pattern' err
  as bob receive "$(tail -1 sent | jq -r .delivery)" --out out --timeout 60s >/dev/null 2>&1 || bad "the receive"
  [ -e out/film/fees2_private.txt ] && seen+=" '$pattern'"
done
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file in spite of --exclude$seen"; exit 1
