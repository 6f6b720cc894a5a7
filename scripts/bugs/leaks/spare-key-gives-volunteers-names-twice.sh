#!/bin/bash
# The root key is lost, and the spare's folder takes over, as documented. Promise: no relay outside `--volunteers` holds a piece.
# Alice allows only club#1, #2 and #3, whom she knows. Later the operator invites three more people of the club, from the spare's folder.
# Right: they are club#4 to #6 and get none of her data, as when the root's own folder replaced the key (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$N/$1/node.log 2>&1 & echo $! >$1.pid; }
change() { # EPOCH FOLDER FLAGS
  $B network change --dir "${@:2}" >/dev/null || exit 2
  for node in $N/record-?; do $B record approve --dir $node $2/next.json >/dev/null || exit 2; done
  for _ in $(seq 100); do $B network status --dir $N/record-1 --json 2>/dev/null | jq -e "all(.records[]; .epoch == $1 and .stage == \"serving\")" >/dev/null && return; sleep .3; done; exit 2
}
club() { # FOLDER NUMBERS
  $B network invite --dir $1 --volunteers club --count 3 >club.invite || exit 2
  for i in "${@:2}"; do $B relay init club.invite --dir $N/relay-$i --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:900$i >/dev/null 2>&1 || exit 2; start relay-$i; sleep 2; done; sleep 5
}
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2
change 1 $N --new-spare $D/spare
club $N 1 2 3; printf 'club#%s\n' 1 2 3 >trusted
folder=$D/spare; [ -n "$CONTROL" ] && folder=$N
change 2 $folder --new-key
club $folder 4 5 6
$B network status --dir $folder --json | jq -r '[.relays[].volunteer] | sort | join(" ")' | tee names; [ $(wc -w <names) = 7 ] || exit 2
head -c 8000000 /dev/urandom >film; send alice film --to bob --volunteers trusted >/dev/null || exit 2
held=$(find $N/relay-[456]/store -name '*.lot' | wc -l)
[ $held = 0 ] && { echo "the newcomers hold nothing"; exit 0; }
echo "three people whom Alice never allowed got the names of those she did, and hold $held of her lots"; exit 1
