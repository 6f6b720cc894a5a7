#!/bin/bash
# No faults. Promises: a new delivery of the same paths to someone revoked exits 1; a house is known by its name, as a link and as a team.
# Alice revokes the team Sound, and sends the changed folder without --replaces to Sound, which has a new member.
# Right: that is refused, as when Sound is named as a link (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; echo 1 >reel/film
v1=$(send reel --to bob --to-any Sound=carol); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to Sound >/dev/null || exit 2
to=(--to-any Sound=dave); [ -z "$CONTROL" ] || to=(--to-link Sound)
echo 2 >reel/new; [ -z "$(send reel "${to[@]}")" ] || { echo "the revoked team gets the files, with no warning"; exit 1; }
grep -q 'you have revoked' said || exit 2; echo "the send is refused"
