#!/bin/bash
# Promise A12: a backup brings a lost key back, and `key restore` refuses only to replace a key.
# The file `key` is deleted from a home. Right: the restore works, as it does if the whole home is gone (CONTROL=1), or says what is so.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
up --relays 4
echo 'a long passphrase' >phrase; export BATON_PASSPHRASE_FILE=$W/phrase
as bob key backup --out backup || exit 2
rm $N/users/bob/key; [ -z "$CONTROL" ] || rm -r $N/users/bob
as bob inbox; as bob key restore backup >said 2>&1; head -1 said; ! grep -q 'already holds a key' said
