#!/usr/bin/env bash
# Promise (A12): an old backup is enough to send and receive. On a new laptop the user first tries her used invite, and then her backup.
# Expected: the restore works, as baton's own hint says. With CONTROL=1 she does not try the invite.
. "${BUGS:?}/prelude.sh"
up --relays 3
invite=$("$B" network invite --dir "$N" --user q --json | field invite)
as q join "$invite" >/dev/null || fail join
echo 'five random words here' >pass
BATON_PASSPHRASE_FILE=$W/pass as q key backup --out backup >/dev/null || fail backup
control || { as laptop join "$invite" && fail "the invite works twice"; }
as laptop id
BATON_PASSPHRASE_FILE=$W/pass as laptop key restore backup && { echo right; exit 0; }
echo "a key that the network has refused, and that is nobody's, blocks the restore"; exit 1
