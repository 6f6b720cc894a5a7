#!/bin/bash
# An invite key's folder is restored from a backup, and an unused invite that it signed after the backup has gone astray. Promise (docs/operators.md): withdrawing
# such an invite by its serial number works, although the command exits with 3. Right: nobody can join by it, as with the root key's restored folder (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
$B dev up --dir $N --relays 1 >/dev/null && key=$($B network inviter --dir guild $N/network.json) || exit 2
change 1 $N --add-inviter guild=$key --roles user
folder=guild; [ -n "$CONTROL" ] && folder=$N
$B network backup --dir $folder --out backup >/dev/null && $B network invite --dir $folder --user ann --json >made && $B network restore --dir restored --from backup >/dev/null 2>&1 || exit 2
$B network withdraw --dir restored $(jq -r .serial made) --timeout 30s; echo "withdraw exits $?"
jq -r .invite made >invite; as stranger join invite >/dev/null 2>&1 || { echo "nobody can join by it"; exit 0; }
echo "the invite could not be withdrawn, and a stranger has joined by it"; exit 1
