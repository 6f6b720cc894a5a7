#!/usr/bin/env bash
# Promise (docs/promises.md): a recipient who is revoked before collecting the key gets nothing.
# While a correction uploads, Alice revokes Bob in the first version. Her command is killed between its writes to the two versions.
# Right: Bob, whom `status` shows as revoked, can't collect the correction's key. With CONTROL=1 the command ends.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
rnd 1000 reel/film
first=$(send reel --to bob,carol) || fail "no first version"
rnd 100000000 reel/film
begin reel --replaces "$first"
bob=$(ask bob id | jq -r .id)
has() { ask alice status "$1" | jq ".recipients[] | select(.id == \"$bob\") | $2" | grep -qx true; }
await "has $new true"
proxy "" 0.5
HTTPS_PROXY=$via BATON_HOME=$N/users/alice "$B" revoke "$first" --to bob >revoke.log 2>&1 & revoking=$!
await "has $first .revoked"
if control; then wait $revoking; else kill -KILL $revoking; has "$new" .revoked && fail "the kill came too late"; fi
as bob receive "$new" --out got --timeout 60s >receive.log 2>&1 & receiving=$!
await "ended $receiving || has $new .key_collected"
has "$new" .key_collected && { echo "Bob is revoked in the first version, and has collected the key of the second"; exit 1; }
wait $receiving; (($? == 3)) || fail "Bob's receive: $(cat receive.log)"
echo "Bob is refused"
