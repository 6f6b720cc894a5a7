#!/bin/bash
# No faults. Promise (docs/scripting.md): `revoked` comes when the whole team is revoked, and something that happens again gets a new id.
# Alice revokes the team Sound, adds it again with other members, and revokes it again. Her watch looks after each step.
# Right: the hook hears of both revocations, as when the team came back with its old members (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave,erin >/dev/null || exit 2
printf '#!/bin/sh\necho $BATON_EVENT $BATON_RECIPIENT >>taken\n' >hook; chmod +x hook
look() { as alice watch --sent --once --exec ./hook >/dev/null || exit 2; }
echo 1 >film; id=$(send alice film --to-any Sound=bob,carol) || exit 2
who=dave,erin; [ -z "$CONTROL" ] || who=bob,carol
look; as alice revoke $id --to Sound >/dev/null || exit 2
look; as alice add $id --to-any Sound=$who >/dev/null || exit 2
look; as alice revoke $id --to Sound >/dev/null || exit 2
look; cat taken
[ $(grep -c ^revoked taken) = 2 ] && { echo "the hook hears of both revocations"; exit 0; }
echo "the team's second revocation has no event"; exit 1
