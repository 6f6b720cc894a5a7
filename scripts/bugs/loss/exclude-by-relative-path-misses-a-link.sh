#!/bin/bash
# A project has the link media -> ../store. `send project --follow-links --exclude store/contracts` sends the contracts, with no warning; the same path in full leaves them out.
# HOW=inner: the project has the link latest -> v3, and `--exclude project/latest/fee.pdf`, as a shell completes it, sends that file, also with no --follow-links and by its full path.
# S5; files: "a pattern with a slash is also a path from the working folder". Right: the file stays at home, or the send refuses. CONTROL=1 gives the full, real path.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
mkdir -p project/v3 store/contracts; echo edl > project/cut.edl; echo film > store/a.mov
if [ "${HOW:-}" = inner ]; then echo secret > project/v3/fee.pdf; ln -s v3 project/latest; flags=() path=project/latest/fee.pdf
else echo secret > store/contracts/fee.pdf; ln -s ../store project/media; flags=(--follow-links) path=store/contracts; fi
[ -n "${CONTROL:-}" ] && path=$(realpath $path)
as alice send project "${flags[@]}" --exclude "$path" --to bob >sent 2>err; rc=$?
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }; [ $rc = 0 ] || bad send; grep warning err
as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>&1 || bad receive
got=$(grep -rl secret out) || { echo "the excluded file was not sent"; exit 0; }
echo "FAULT: with --exclude $path, bob has $got"; exit 1
