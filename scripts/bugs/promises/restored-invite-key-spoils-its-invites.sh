#!/bin/bash
# An invite key's folder is restored from a backup. Ann's invite was signed after the backup, and Ben's after the restore. Promise (the warning of `network restore`):
# invites that were signed after the backup "work until they lapse". Right: both join, as with the root key's restored folder (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
$B dev up --dir $N --relays 1 >/dev/null && key=$($B network inviter --dir guild $N/network.json) || exit 2
change 1 $N --add-inviter guild=$key --roles user --count 500
folder=guild; [ -n "$CONTROL" ] && folder=$N
$B network backup --dir $folder --out backup >/dev/null && $B network invite --dir $folder --user ann >ann.invite && $B network restore --dir restored --from backup || exit 2
$B network invite --dir restored --user ben >ben.invite && as ann join ann.invite >/dev/null 2>&1 || exit 2
as ben join ben.invite && { echo "both have joined"; exit 0; }
echo "Ben's new invite, which nobody has used, is refused; 499 of the key's 500 places are free"; exit 1
