#!/bin/bash
# Promise A12: a backup brings a lost key back, and `key restore` refuses only to replace a key.
# The file `key` is deleted from a home. Right: the restore works, as it does if the whole home is gone (CONTROL=1), or says what is so.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -er 'select(.safe).delivery'; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
echo 'a long passphrase' >phrase; export BATON_PASSPHRASE_FILE=$D/phrase
as bob key backup --out backup || exit 2
rm $N/users/bob/key; [ -z "$CONTROL" ] || rm -r $N/users/bob
as bob inbox; as bob key restore backup >said 2>&1; head -1 said; ! grep -q 'already holds a key' said
