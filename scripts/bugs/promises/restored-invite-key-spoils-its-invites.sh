#!/bin/bash
# An invite key's folder is restored from a backup. Ann's invite was signed after the backup, and Ben's after the restore. Promise (the warning of `network restore`):
# invites that were signed after the backup "work until they lapse". Right: both join, as with the root key's restored folder (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
change() { # EPOCH FOLDER FLAGS
  $B network change --dir "${@:2}" >/dev/null || exit 2
  for node in $N/record-?; do $B record approve --dir $node $2/next.json >/dev/null || exit 2; done
  for _ in $(seq 100); do $B network status --dir $N/record-1 --json 2>/dev/null | jq -e "all(.records[]; .epoch == $1 and .stage == \"serving\")" >/dev/null && return; sleep .3; done; exit 2
}
$B dev up --dir $N --relays 1 >/dev/null && key=$($B network inviter --dir guild $N/network.json) || exit 2
change 1 $N --add-inviter guild=$key --roles user --count 500
folder=guild; [ -n "$CONTROL" ] && folder=$N
$B network backup --dir $folder --out backup >/dev/null && $B network invite --dir $folder --user ann >ann.invite && $B network restore --dir restored --from backup || exit 2
$B network invite --dir restored --user ben >ben.invite && as ann join ann.invite >/dev/null 2>&1 || exit 2
as ben join ben.invite && { echo "both have joined"; exit 0; }
echo "Ben's new invite, which nobody has used, is refused; 499 of the key's 500 places are free"; exit 1
