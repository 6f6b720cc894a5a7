#!/bin/bash
# The user works inside the folder that is sent, and excludes a path as the shell completes it: `cd film; baton send . ../mix --name Cut --exclude docs/fee.pdf`.
# The file is delivered, with no warning. HOW=below: `cd film/docs; baton send .. --exclude ./fee.pdf`. No link or wildcard is needed.
# S5; files: "To --exclude, a pattern with a slash is also a path from the working folder". Right: it stays at home, or the send refuses. CONTROL=1 gives the same path in full.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
mkdir -p film/docs mix; echo film > film/cut.mov; echo sound > mix/mix.wav; echo secret > film/docs/fee.pdf
if [ "${HOW:-}" = below ]; then cd film/docs; what=(..) path=./fee.pdf; else cd film; what=(. ../mix --name Cut) path=docs/fee.pdf; fi
[ -n "${CONTROL:-}" ] && path=$(realpath $path)
as alice send "${what[@]}" --exclude "$path" --to bob >"$W/sent" 2>"$W/err"; rc=$?; cd "$W"
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }; [ $rc = 0 ] || bad send; grep warning err
as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>&1 || bad receive
got=$(grep -rl secret out) || { echo "the excluded file was not sent"; exit 0; }
echo "FAULT: with --exclude $path, bob has $got"; exit 1
