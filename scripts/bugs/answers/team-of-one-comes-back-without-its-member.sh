#!/bin/bash
# No faults. Promise (docs/reference.md): an edit that exits 0 is in effect; adding a team again leaves out only a member who was revoked before the rest.
# Alice revokes the team Sound=bob by its name, and adds it again as Sound=bob,dave.
# Right: Bob receives, as when the team had two members at first (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave >/dev/null || exit 2
echo 1 >film; id=$(send alice film --to-any Sound=bob${CONTROL:+,carol}) || exit 2
as alice revoke $id --to Sound >/dev/null && as alice add $id --to-any Sound=bob,dave >/dev/null || exit 2
as bob receive $id --out got >/dev/null 2>&1; code=$?
[ $code = 0 ] && { echo "Bob is back with his team"; exit 0; }; [ $code = 3 ] || exit 2
echo "the team was revoked as a whole, but Bob is called revoked alone and stays out"; exit 1
