#!/bin/bash
# Bob's machine sleeps early in a download, and Alice revokes him while the relays are off. They come back with three of five record nodes up, which all know of it,
# but a relay goes only by a quorum. Bob wakes and gets the whole file (A3). Right: they refuse him, as with CONTROL=1, where they first hear all five. Needs jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"; own=
trap 'kill -9 $own 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || { echo "setup failed"; exit 2; }
alice(){ BATON_HOME=$W/net/users/alice "$B" "$@" --timeout 30s; }
pid(){ jq -r ".nodes[] | select(.name == \"$1\").pid" net/cluster.json; }
head -c 40000000 /dev/urandom > reel
id=$(alice send reel --to bob --json 2>/dev/null | tail -1 | jq -r .delivery); [ ${#id} = 64 ] || exit 2
BATON_HOME=$W/net/users/bob "$B" receive "$id" --out in --limit 3MB >log 2>&1 & bob=$!; own=$bob; disown
sleep 2; kill -STOP $bob; [ -e in/reel ] && exit 2
for i in 0 1 2 3; do kill "$(pid relay-$i)"; done; sleep 2
alice revoke "$id" --to bob 2>&1 | grep '^bob' || exit 2
down() { kill "$(pid record-0)" "$(pid record-1)"; sleep 1; }
[ -n "${CONTROL:-}" ] || down
for i in 0 1 2 3; do "$B" relay run --dir net/relay-$i >/dev/null 2>&1 & own="$own $!"; disown; done; sleep 15
[ -z "${CONTROL:-}" ] || down
kill -CONT $bob
for _ in $(seq 45); do [ -e in/reel ] && break; sleep 1; done
grep -o 'forbidden: [^)]*' log | tail -1
cmp -s reel in/reel && { echo "FAULT: Bob, revoked early in his download, has all 40 MB"; exit 1; }
echo "ok: the relays refuse Bob"
