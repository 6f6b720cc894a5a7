#!/bin/bash
# A relay's node.json is cut short. `relay restore --from` kept it, as it keeps every file that is there, and failed on it.
# Right: it puts the backup's in its place, as with CONTROL=1, where the file is gone.
B=${BATON:?}; D=$(mktemp -d); R=$D/n/relay-0; cd $D || exit 2
trap 'cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 1 >/dev/null && $B dev down --dir n >/dev/null && $B relay backup --dir $R --out backup >/dev/null || exit 2
cp $R/identity/node.json sound; if [ -n "$CONTROL" ]; then rm $R/identity/node.json; else truncate -s 40 $R/identity/node.json; fi
$B relay restore --dir $R --from backup && cmp sound $R/identity/node.json || exit 1
