#!/bin/bash
# With --exclude '*[[:alpha:]].tmp' a scan spends over a millisecond of CPU on each name: 20,000 frames take half a minute, and the 2 million that a package may hold an hour.
# Commit 8591c22 takes 0.3 s. Right: under 5 s of CPU. CONTROL=1 writes the class as [a-zA-Z].
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; (cd film; touch A001_C003_0107AB_final.00{10000..29999}.exr)
class='[[:alpha:]]'; [ -n "${CONTROL:-}" ] && class='[a-zA-Z]'
TIMEFORMAT=%0U; cpu=$({ time as alice send film --exclude "*$class.tmp" --dry-run >/dev/null 2>&1; } 2>&1) || bad scan
[ "$cpu" -lt 5 ] && { echo "$cpu s of CPU"; exit 0; }
echo "FAULT: $cpu s of CPU to list 20,000 empty files"; exit 1
