#!/bin/bash
# `store/lots` is a link into a drive that is not mounted. `relay restore` said that all was well, the relay ran as an empty one that could take no lot, and a drain
# said "safe to delete its folder". With such a link for the store, `restore` said only "file exists" (O8, O3). Right: each names the link. CONTROL=1: the links lead somewhere.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 5 --time-scale 20 >/dev/null || exit 2; stop relay-{0,1}
rm -r $N/relay-0/store $N/relay-1/store/lots; ln -s $D/drive/store $N/relay-0/store; ln -s $D/drive/lots $N/relay-1/store/lots
[ -z "$CONTROL" ] || { mkdir -p drive/{store,lots}; $B relay restore --dir $N/relay-0 && $B relay restore --dir $N/relay-1; exit; }
start relay-1; sleep 3; wrong=0
for command in "drain --dir $N/relay-1 --timeout 10s" "restore --dir $N/relay-"{0,1}; do
  $B relay $command >said 2>&1 || grep -q 'is a link to' said && ! grep -q 'safe to\|in place\|new marker' said || { echo "${command%% *}: $(tail -1 said)"; wrong=1; }
done
((wrong)) || head -1 said; exit $wrong
