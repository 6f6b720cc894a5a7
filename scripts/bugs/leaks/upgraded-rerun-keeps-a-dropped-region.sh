#!/bin/bash
# No faults. Promise (docs/reference.md, versions.md): a rerun with other --regions exits 2, and a correction without the flag has the earlier lists.
# The first version is for Europe. With the last release, Alice begins a correction with --regions europe,asia by mistake and stops it. She upgrades, and
# sends it without the flag. Right: it is refused, warns or stays in Europe, as when this build began it (CONTROL=1), or the last release does both. Needs jq.
. "${BUGS:?}/prelude.sh"
OLD=${BATON_9F0F77B:?}
[ -z "$CONTROL" ] || OLD=$B
up --format 2 --relays 9
export BATON_HOME=$N/users/alice
mkdir reel; head -c 4000000 /dev/urandom >reel/film
v1=$($OLD send reel --to bob --regions europe --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$v1" ] || exit 2
head -c 4000000 /dev/urandom >reel/sound; : >log
$OLD send reel --replaces $v1 --regions europe,asia --limit 200kB 2>log & pid=$!
uploading $pid log
sleep 2; kill $pid; wait $pid
$B send reel --replaces $v1 --json --timeout 60s >sent 2>log; code=$?; grep ^baton: log
[ $code = 2 ] || grep -q asia log && { echo "the rerun names the other regions"; exit 0; }
v2=$(jq -r 'select(.safe).delivery' sent); [ -n "$v2" ] || exit 2
$B custody $v2 --json --timeout 60s | jq -r '.holders[]?.region' | grep -q asia || { echo "the correction stays in Europe"; exit 0; }
echo "a correction without --regions, of a version for Europe, exits 0 with no warning and is held in Asia"; exit 1
