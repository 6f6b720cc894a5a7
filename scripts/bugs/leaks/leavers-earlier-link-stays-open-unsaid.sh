#!/bin/bash
# Promise (docs/versions.md): revoking the person who used a link revokes that house too, unless a later version has other members "and none has an unused link for it";
# `revoke` warns of every other version that is still for them. Bob gets North's links to versions 1 and 2, and uses only the second. Erin joins North in version 3.
# Right: revoking Bob in version 2 warns of version 1, whose link he still has, as it does when Erin has not joined (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 40s; }
send() { echo more >>film; as alice send film "$@" --json 2>/dev/null | tee sent | jq -er 'select(.safe).delivery'; }
link() { grep -o 'baton-link[^"]*' sent | tail -1; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,erin >/dev/null || exit 2
team=bob,erin; [ "$CONTROL" ] && team=bob
v1=$(send --to carol --to-link North) && first=$(link) && v2=$(send --replaces $v1) || exit 2
as bob receive "$(link)" --out second >/dev/null 2>&1 && v3=$(send --replaces $v2 --to carol --to-any North=$team) || exit 2
for v in $v2 $v3; do as alice revoke $v --to bob >/dev/null 2>>said || exit 2; done
cat said
grep "still for" said | grep -q ${v1:0:12} && { echo "revoke warns of version 1"; exit 0; }
as bob receive "$first" --out first >/dev/null 2>&1 && [ -s first/film ] || { echo "the earlier link is closed"; exit 0; }
echo "Bob was revoked wherever baton said, with no word of version 1, and then got it by North's unused link"; exit 1
