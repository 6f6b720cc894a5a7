#!/bin/bash
# Two merges into one folder take turns. Bob's receive of the second began in time, has every byte, and waits for the first merge, which is slow
# (here it is paused; at full size it reads terabytes back). The wait signs no progress, so the delivery expires, and the receive exits 3 without
# the files (C13: a download that has begun gets three days more). Right: it ends with the files, as when it is itself that slow (CONTROL=1).
# --time-scale 180 makes the half hour 10 s. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
send() { as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'; }
$B dev up --dir $N --relays 3 --time-scale 180 >/dev/null || exit 2
mkdir -p a/film b/film in/film; echo mine > in/film/notes
head -c 100000000 /dev/urandom > a/film/picture; head -c 1000000 /dev/urandom > b/film/sound
first=$(send a/film); [ -n "$first" ] || exit 2
BATON_HOME=$N/users/bob $B receive $first --out in --add-beside >first.log 2>&1 & one=$!
if [ -z "$CONTROL" ]; then
	until [ -e in/film/picture ]; do [ $SECONDS -lt 120 ] || exit 2; done; kill -STOP $one # it is reading the merged files back
	flock -n in/film true && { echo "the first merge was over too soon"; exit 2; }
else limit="--limit 30kB"; wait $one; fi
second=$(send b/film --expires 6s); [ -n "$second" ] || exit 2
BATON_HOME=$N/users/bob $B receive $second --out in --add-beside $limit >said 2>&1 & two=$!
sleep 30; grep -q 'has locked' said || [ -n "$CONTROL" ] || { cat said; exit 2; }
[ -n "$CONTROL" ] || { kill -CONT $one; wait $one || exit 2; }
wait $two; rc=$?; cat said
[ $rc = 0 ] && cmp b/film/sound in/film/sound && { echo "right: the second merge has its files"; exit 0; }
as bob receive $second --out in --add-beside 2>/dev/null; again=$?
echo "the second merge exits $rc, and its rerun $again; the sender sees $(as alice status $second --json | jq -r .state), and the folder has: $(ls in/film | xargs)"; exit 1
