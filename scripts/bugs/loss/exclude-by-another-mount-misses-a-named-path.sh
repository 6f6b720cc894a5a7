#!/bin/bash
# One folder is seen at two places, by a bind mount. `baton send jobs/* --name Cut --exclude $PWD/share/fee.pdf` delivers the file, with no warning (S5).
# Commit 8591c22 keeps it at home. CONTROL=1 gives the pattern by the same mount as the paths.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; umount "$W/share" 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir jobs share; echo film > jobs/cut.mov; echo secret > jobs/fee.pdf; mount --bind jobs share || bad mount
path=$W/share/fee.pdf; [ -n "${CONTROL:-}" ] && path=$W/jobs/fee.pdf
as alice send jobs/* --name Cut --exclude "$path" --to bob --timeout 60s --json >sent 2>err || bad send; grep skipped err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 60s >/dev/null 2>&1 || bad receive
got=$(grep -rl secret out) || { echo "the excluded file was not sent"; exit 0; }
echo "FAULT: with --exclude ${path#"$W"/}, bob has $got"; exit 1
