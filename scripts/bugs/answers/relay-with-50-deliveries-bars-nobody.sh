#!/bin/bash
# Relays hold 60 deliveries, and all five record nodes are up. After a relay's first sweep (every 10 minutes, and at its start) it can't decode their answer about who may read,
# and from then on learns of no revocation. Bob, revoked early in his download, gets the whole file (A3). Right: they refuse him, as with CONTROL=1 (20 deliveries).
# Nothing is restarted; RESTART=1 restarts the relays in place of the wait. Two nodes stop only as Bob wakes, so that his own program does not give up for him. Needs jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"; own=
trap 'kill -9 $own 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
up(){ "$B" dev up --dir net --relays 3 --time-scale $([ -n "${RESTART:-}" ] && echo 1 || echo 60) >/dev/null 2>&1 || { echo "setup failed"; exit 2; }; }; up
alice(){ BATON_HOME=$W/net/users/alice "$B" "$@" --timeout 30s; }
pid(){ jq -r ".nodes[] | select(.name == \"$1\").pid" net/cluster.json; }
send(){ alice send "$@" --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery'; }
each=12; [ -z "${CONTROL:-}" ] || each=4
jobs=; for j in $(seq 5); do for i in $(seq $each); do echo $j $i > f$j-$i; send f$j-$i; done >> ids & jobs="$jobs $!"; done; wait $jobs
head -c 40000000 /dev/urandom > reel; id=$(send reel); [ ${#id} = 64 ] && [ $(wc -l < ids) = $((5 * each)) ] || exit 2
if [ -n "${RESTART:-}" ]; then "$B" dev down --dir net >/dev/null; up; sleep 5; else sleep ${SWEEP:-20}; fi
BATON_HOME=$W/net/users/bob "$B" receive "$id" --out in --limit 3MB >log 2>&1 & bob=$!; own=$bob; disown
sleep 2; kill -STOP $bob; [ -e in/reel ] && exit 2
alice revoke "$id" --to bob 2>&1 | grep '^bob' || exit 2
sleep 20; echo "relays that have noted it: $(ls net/relay-*/readers.cbor 2>/dev/null | wc -l) of 3"
kill "$(pid record-0)" "$(pid record-1)"; sleep 1; kill -CONT $bob
for _ in $(seq 25); do [ -e in/reel ] && break; sleep 1; done
grep -o 'forbidden: [^)]*' log | tail -1
cmp -s reel in/reel && { echo "FAULT: Bob, revoked early in his download, has all 40 MB"; exit 1; }
grep -q forbidden log || { tail -3 log; exit 2; }
echo "ok: the relays refuse Bob"
