#!/bin/bash
# A merge stops looking at the record once its partial data is read back, before it waits for the lock on the folder and compares what is there (hours for terabytes).
# A cancel (WAY=revoke: a revocation) in that time is not noticed: it waits on, then changes the folder, exits 0 and signs (V8). Right: exit 3, and the folder as it was.
# The lock stands for another receive, or a long comparison. CONTROL=1 cancels during the download instead.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir -p film/reel{1,2}; head -c 100000 /dev/urandom > film/reel1/a; head -c 12000000 /dev/urandom > film/reel2/b
send film --to bob; mkdir -p out/film; cp -a film/reel1 out/film/
exec 9< out/film; flock 9
BATON_HOME=$W/net/users/bob "$B" receive $D --out out ${CONTROL:+--limit 500kB} >log 2>err 9<&- & P=$!
if [ -n "${CONTROL:-}" ]; then sleep 3; else for i in $(seq 100); do grep -q 'has locked' err && break; sleep .3; done; grep -q 'has locked' err || bad "no wait"; fi
if [ "${WAY:-}" = revoke ]; then as alice revoke $D --to bob; else as alice cancel $D; fi >/dev/null 2>&1 || bad "the edit"
for i in $(seq ${WAIT:-75}); do kill -0 $P 2>/dev/null || break; sleep 1; done
exec 9<&-; wait $P; rc=$?; P=; cat log err; as alice status $D --json | jq -c '{standing,recipients}'
[ $rc = 3 ] && [ ! -e out/film/reel2 ] && { echo "exit 3, and nothing was changed"; exit 0; }
echo "FAULT: it still ran $i s after the edit, then exited $rc; the folder holds: $(ls out/film | xargs)"; exit 1
