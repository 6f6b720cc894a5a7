#!/usr/bin/env bash
# Promise (docs/versions.md): a correction does not go to a contact's old key without a question.
# Bob has a new key, which Alice adds as robert. She keeps the contact bob, and sends a correction.
# Right: the send asks first. With CONTROL=1 she removes the old contact.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
rnd 100 reel/film
first=$(send reel --to bob) || fail "no first version"
key=$(ask carol id | jq -r .id) || fail "no id"
{ as alice contact remove carol && as alice contact add robert "$key"; } >/dev/null 2>&1 || fail "no second contact"
control && as alice contact remove bob >/dev/null 2>&1
rnd 101 reel/film
as alice send reel --replaces "$first" >/dev/null 2>&1
case $? in
  2) echo "the send asks first" ;;
  0) echo "the correction went to the old key, with no question"; exit 1 ;;
  *) fail "the correction has failed" ;;
esac
