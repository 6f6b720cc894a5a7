#!/bin/bash
# film/latest is a link to v3. `--exclude '**/latest/*.key'` delivers the key with no warning, though 'latest/*.key' and '*/latest/*.key' keep it at home
# (S5; files: a pattern "leads through links"; bash with globstar finds the file too). CONTROL=1 has * for **.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir -p film/v3; echo film > film/v3/cut.mov; echo secret > film/v3/dcp.key; ln -s v3 film/latest
pattern='**/latest/*.key'; [ -n "${CONTROL:-}" ] && pattern='*/latest/*.key'
shopt -s globstar; ls $pattern >/dev/null || bad "the shell does not find it"
as alice send film --exclude "$pattern" --to bob --timeout 60s --json >sent 2>err || bad send; grep skipped err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || bad receive
got=$(grep -rl secret out) || { echo "the excluded file was not sent"; exit 0; }
echo "FAULT: with --exclude $pattern, bob has $got"; exit 1
