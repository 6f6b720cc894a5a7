#!/bin/bash
# `cd film; baton send . --follow-links --exclude docs/fee.pdf`, where film/edit/papers is an absolute link to film/docs. The file is delivered as edit/papers/fee.pdf, with no warning.
# The same path in full, or as 'docs/*.pdf', keeps it at home (S5; files: "a pattern with a slash is also a path from the working folder"). CONTROL=1 gives it in full.
# HOW=outside: media -> a drive, selects/take.mov -> a file on it, and --exclude media/take.mov.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir -p film/{docs,edit,selects} raid; echo film > film/cut.mov
if [ "${HOW:-}" = outside ]; then echo secret > raid/take.mov; ln -s "$W/raid" film/media; ln -s "$W/raid/take.mov" film/selects/; path=media/take.mov
else echo secret > film/docs/fee.pdf; ln -s "$W/film/docs" film/edit/papers; path=docs/fee.pdf; fi
cd film; [ -n "${CONTROL:-}" ] && path=$PWD/$path
as alice send . --follow-links --exclude "$path" --to bob --timeout 60s --json >../sent 2>../err || bad send; cd ..; grep skipped err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || bad receive
got=$(grep -rl secret out) || { echo "the excluded file was not sent"; exit 0; }
echo "FAULT: with --exclude $path, bob has $got"; exit 1
