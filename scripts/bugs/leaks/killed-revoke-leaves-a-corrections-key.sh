#!/usr/bin/env bash
# Promise (docs/versions.md): someone who is revoked in any version stays out of one that is still being sent.
# A correction's send is paused just after its handoff. Alice revokes Bob in the first version, and that command is killed between its two writes.
# Right: Bob, whom `status` shows as revoked, does not get the correction. With CONTROL=1 the command ends.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
rnd 1000 reel/film
first=$(send reel --to bob,carol) || fail "no first version"
bob=$(ask bob id | jq -r .id)
holds() { ask alice status "$1" | jq "$2" | grep -qx true; }
revoked() { holds "$1" ".recipients[] | select(.id == \"$bob\") | .revoked"; }
rnd 1001 reel/film
proxy "" 0.5
HTTPS_PROXY=$via BATON_HOME=$N/users/alice "$B" send reel --replaces "$first" >sent 2>log & pid=$!
uploading $pid log
await "holds $new '.handed_off != null'"
kill -STOP $pid
holds "$first" '.replaced_by != null' && fail "the pause came too late"
HTTPS_PROXY=$via BATON_HOME=$N/users/alice "$B" revoke "$first" --to bob >revoke.log 2>&1 & revoking=$!
await "revoked $first"
if control; then wait $revoking; else kill -KILL $revoking; revoked "$new" && fail "the kill came too late"; fi
as bob receive "$new" --out got --timeout 60s >receive.log 2>&1
case $? in
  3) echo "Bob is refused" ;;
  0) echo "Bob is revoked in the first version, and has got the second"; exit 1 ;;
  *) fail "Bob's receive: $(cat receive.log)" ;;
esac
