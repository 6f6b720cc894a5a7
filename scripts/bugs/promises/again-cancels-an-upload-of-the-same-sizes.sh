#!/bin/bash
# No faults. Promise (docs/reference.md): with --again "baton makes a new delivery, and the earlier delivery stays".
# Alice stops an upload, renders a frame anew at the same size, and sends with --again.
# Right: the earlier upload stays, as when the frame's size has changed too (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
mkdir reel; head -c 6000000 /dev/urandom >reel/frame; : >log
BATON_HOME=$N/users/alice $B send reel --to bob --limit 500kB 2>log & pid=$!
until grep -q ^uploading log; do kill -0 $pid || exit 2; sleep .1; done
sleep 2; kill $pid; wait $pid; first=$(awk '/^delivery /{print $2; exit}' log)
head -c $((6000000 + ${CONTROL:-0})) /dev/urandom >reel/frame
as alice send reel --to bob --again || exit 2
case $(as alice status $first --json | jq -r .state) in
  uploading) echo "the earlier upload stays"; exit 0 ;;
  cancelled) echo "--again has cancelled the earlier upload"; exit 1 ;;
esac; exit 2
