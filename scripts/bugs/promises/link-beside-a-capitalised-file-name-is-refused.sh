#!/bin/bash
# Promise: a saved message may hold any text around its link, such as a file's name. This one names `Baton-link-2.zip`, and commit 9f0f77b reads it.
# Right: the link is found. CONTROL=1 names baton-link-2.txt. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave,erin >/dev/null || exit 2
echo cut >film; name=Baton-link-2.zip; [ -z "$CONTROL" ] || name=baton-link-2.txt
{ echo "Attachment: $name"; as alice send film --to-link North --json | tail -n 1 | jq -r '.links[0].message'; } >mail.txt
[ -n "$CONTROL" ] || BATON_HOME=$D/old ${BATON_9F0F77B:?} show mail.txt >/dev/null || exit 2
BATON_HOME=$D/new $B show mail.txt >out 2>&1 && exit 0
grep mistyped out && exit 1; exit 2
