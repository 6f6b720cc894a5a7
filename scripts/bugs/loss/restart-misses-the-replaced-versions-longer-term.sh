#!/bin/bash
# No faults. Promise (docs/versions.md): a correction has the longer of the earlier version's first period and the one that `expire` has given it since.
# Alice stops a correction, gives the first version 30 days, changes one more file and sends the correction again, which makes a new delivery.
# Right: Bob can receive it after the first term, as with no stopped try (CONTROL=1). DURING=1 gives the 30 days during an upload that goes on. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send reel "$@" --json 2>log | jq -r 'select(.safe).delivery'; }
$B dev up --dir $N --relays 4 --time-scale 60 >/dev/null || exit 2
mkdir reel; head -c 4000000 /dev/urandom >reel/film
v1=$(send --to bob --expires 20s); [ -n "$v1" ] || exit 2
head -c 5000000 /dev/urandom >reel/sound; : >log
if [ -z "$CONTROL" ]; then
  BATON_HOME=$N/users/alice $B send reel --replaces $v1 --limit 500kB 2>log & pid=$!
  until grep -q ^uploading log; do kill -0 $pid || exit 2; sleep .1; done
  sleep 2; [ -n "$DURING" ] || { kill $pid; wait $pid; }
fi
as alice expire $v1 --expires 30d >/dev/null || exit 2
if [ -n "$DURING" ] && [ -z "$CONTROL" ]; then wait $pid || exit 2; v2=$(awk '/^delivery /{print $2; exit}' log)
else echo fix >reel/notes; v2=$(send --replaces $v1); fi
grep ^baton: log; [ -n "$v2" ] || exit 2
sleep 30; as bob receive $v2 --out got && { echo "the correction has the 30 days"; exit 0; }
[ "$(as alice status $v2 --json | jq -r .state) $(as alice status $v1 --json | jq -r .state)" = "expired in_custody" ] || exit 2
echo "the correction is deleted, while the version that it replaces stays for 30 days"; exit 1
