#!/bin/bash
# Promise (docs/reference.md, Run a send again): with --again "baton makes a new delivery, and the earlier delivery stays".
# The upload of card 1 is interrupted. Card 2 is put at the same path and sent with --again. Then card 1 is put back to finish it.
# Right: card 1's upload has stayed, and resumes. CONTROL=1 sends card 2 from another path.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir card two; head -c 30M /dev/urandom >card/A001.mov; head -c 1M /dev/urandom >two/A002.mov
BATON_HOME=$N/users/alice timeout -s INT 3 $B send card --to bob --limit 40Mbit >/dev/null 2>&1
first=$(as alice sent --json | field delivery); [ "$(as alice status $first --json | field state)" = uploading ] || exit 2
if [ -n "$CONTROL" ]; then as alice send two --to bob --again || exit 2
else mv card one; mv two card; as alice send card --to bob --again || exit 2; mv card two; mv one card; fi
state=$(as alice status $first --json | field state)
now=$(as alice send card --to bob --json | field delivery) || exit 2
[ $state = uploading ] && [ $now = $first ] && { echo "the first upload has stayed, and is resumed"; exit 0; }
echo "after --again the first upload is $state, and must start from nothing"; exit 1
