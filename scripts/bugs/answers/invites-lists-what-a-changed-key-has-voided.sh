#!/bin/bash
# The operator lowers an invite key's `--quota` (or `--count` or `--expires`, or renames it). The key's unused invites beyond that then stop working. Promise (docs/operators.md):
# `network invites` asks the record nodes and shows each invite's state. Right: the invite works, or is listed as closed, as after `--remove-inviter` (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
change() { # EPOCH FOLDER FLAGS
  $B network change --dir "${@:2}" >/dev/null || exit 2
  for node in $N/record-?; do $B record approve --dir $node $2/next.json >/dev/null || exit 2; done
  for _ in $(seq 100); do $B network status --dir $N/record-1 --json 2>/dev/null | jq -e "all(.records[]; .epoch == $1 and .stage == \"serving\")" >/dev/null && return; sleep .3; done; exit 2
}
$B dev up --dir $N --relays 1 >/dev/null && key=$($B network inviter --dir guild $N/network.json) || exit 2
change 1 $N --add-inviter guild=$key --roles user --quota 2TB
$B network invite --dir guild --user school --count 5 >invite && as ann join invite >/dev/null 2>&1 || exit 2
if [ -n "$CONTROL" ]; then change 2 $N --remove-inviter guild; else change 2 $N --add-inviter guild=$key --quota 1TB; fi
as ben join invite && { echo "the invite still works"; exit 0; }
$B network invites --dir $N | grep school | tee row; [ -s row ] || exit 2
grep -q 'closed\|withdrawn' row && exit 0
echo "nobody can join by the invite, yet it is listed as good, and the refusal blames a key that was never replaced"; exit 1
