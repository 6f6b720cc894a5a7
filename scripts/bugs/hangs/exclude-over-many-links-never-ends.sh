#!/bin/bash
# A folder has links to 2,000 shots, and is sent with --follow-links --exclude 'shots/*/cache'. Commit 8591c22 scans it in under a second. Now the time grows with
# the cube of the links (half an hour here), and --timeout does not end it. Right: it is handed off within two minutes. CONTROL=1 writes the pattern as 'cache'.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir -p cut/shots raid/s{1..2000}; for i in {1..2000}; do echo x > raid/s$i/a.mov; done; ln -s "$W"/raid/s* cut/shots/
pattern='shots/*/cache'; [ -n "${CONTROL:-}" ] && pattern=cache
SECONDS=0; BATON_HOME=$W/net/users/alice timeout 120 "$B" send cut --follow-links --exclude "$pattern" --to bob --timeout 30s >sent 2>err; rc=$?
[ $rc = 0 ] && { echo "handed off after $SECONDS s"; exit 0; }; tail -3 err
[ $rc = 124 ] || [ $rc = 75 ] || bad send
echo "FAULT: 4 kB in 2,000 linked folders are still being scanned after $SECONDS s"; exit 1
