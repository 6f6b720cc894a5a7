#!/bin/bash
# Promise (docs/versions.md): "A team is revoked only by its name: if you revoke its people, others can take their place."
# Bob uses North's link, so North is a team in version 2. Erin joins it in version 3. Bob leaves, and is revoked by his own name in those two versions.
# Right: version 4 still reaches Erin, as when North was a team from the start (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 40s; }
send() { echo more >>film; as alice send film "$@" --json | tee sent | jq -er 'select(.safe).delivery'; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,erin >/dev/null || exit 2
if [ "$CONTROL" ]; then v1=$(send --to carol --to-any North=bob) && by=$v1
else v1=$(send --to carol --to-link North) && by=$(grep -o 'baton-link[^"]*' sent | tail -1); fi || exit 2
as bob receive "$by" --out first >/dev/null 2>&1 && v2=$(send --replaces $v1) && v3=$(send --replaces $v2 --to carol --to-any North=bob,erin) || exit 2
for v in $v3 $v2; do as alice revoke $v --to bob >/dev/null || exit 2; done
v4=$(send --replaces $v3) || exit 2
as erin receive $v4 --out got; code=$?
((code == 0)) && { echo "Erin gets version 4"; exit 0; }; ((code == 3)) || exit 2
echo "only Bob was revoked, but version 4 leaves out Erin too"; exit 1
