#!/bin/bash
# No faults. Promise (docs/reference.md): a new delivery that takes the place of an unfinished upload keeps what `expire` and `widen` gave that
# upload, unless you cancelled it yourself. Alice gives a running upload 30 days. A file appears in its folder, so the send exits 5, and she runs the
# same command again, as its hint says. Right: Bob can receive after the first term, as when the file appears between two runs (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 4 --time-scale 60 >/dev/null || exit 2
mkdir reel; head -c 8000000 /dev/urandom >reel/film; : >log
BATON_HOME=$N/users/alice $B send reel --to bob --expires 10s --limit 500kB 2>log & pid=$!
until grep -q ^uploading log; do kill -0 $pid || exit 2; sleep .1; done
sleep 2; as alice expire $(awk '/^delivery /{print $2; exit}' log) --expires 30d >/dev/null || exit 2
[ -z "$CONTROL" ] || { kill $pid; wait $pid; }
echo late >reel/notes
[ -n "$CONTROL" ] || { wait $pid; [ $? = 5 ] || exit 2; grep ^baton: log; }
id=$(as alice send reel --to bob --expires 10s --json 2>log | jq -r 'select(.safe).delivery'); grep ^baton: log; [ -n "$id" ] || exit 2
sleep 20; as bob receive $id --out got && { echo "the 30 days hold"; exit 0; }
[ "$(as alice status $id --json | jq -r .state)" = expired ] || exit 2
echo "the rerun dropped the 30 days without a word, and the data is deleted"; exit 1
