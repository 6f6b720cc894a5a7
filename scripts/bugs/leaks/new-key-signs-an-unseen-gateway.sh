#!/bin/bash
# Promise (docs/operators.md, Run a gateway): after a new root key, if the record nodes have a later list than the folder, `network gateways` "first only shows that list".
# A spare key is made while gateway A is listed. The root key, perhaps in a thief's hands, adds B. The operator looks at `network status` in the spare's folder, and replaces the root key.
# Right: the first `network gateways` only shows the list with B, as without that look (CONTROL=1), or signs one without B. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
status() { $B network status --dir $N/record-0 --json 2>/dev/null; }
change() { $B network change --dir "${@:2}" || exit 2
  for node in $N/record-?; do $B record approve --dir $node $2/next.json >/dev/null || exit 2; done
  for _ in $(seq 100); do status | jq -e "all(.records[]; .epoch == $1 and .stage == \"serving\")" >/dev/null && return; sleep .3; done; exit 2
}
$B dev up --dir $N --relays 4 --gateway 127.0.0.1:4441 >/dev/null || exit 2
change 1 $N --new-spare $D/spare
$B gateway init --dir b --network $N/network.json --addr 127.0.0.1:4442 --limit 100Mbit >b.card 2>/dev/null || exit 2
$B gateway run --dir b >b.log 2>&1 &
$B network gateways --dir $N --add b.card || exit 2
sleep 2
kill $(jq '.nodes[] | select(.role == "gateway").pid' $N/cluster.json); sleep 2 # a running gateway would tell the folder too
[ -n "$CONTROL" ] || $B network status --dir spare >/dev/null 2>&1
change 2 $D/spare --new-key
$B network gateways --dir spare >out 2>&1; code=$?; cat out
grep -q 'nothing is signed' out && { echo "the later list is only shown"; exit 0; }
[ $code = 0 ] || exit 2
grep -q :4442 out && { echo "the new key signs at once a gateway that only the former key had added"; exit 1; }
echo "the former key's gateway is not signed"
