#!/bin/bash
# Promise: a saved message may hold any text around its link, such as a file's name. This one names `Baton-link-2.zip`, and commit 9f0f77b reads it.
# Right: the link is found. CONTROL=1 names baton-link-2.txt. Needs jq.
. "${BUGS:?}/prelude.sh"
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --format 2 --relays 3 --users alice,bob,carol,dave,erin
echo cut >film; name=Baton-link-2.zip; [ -z "$CONTROL" ] || name=baton-link-2.txt
{ echo "Attachment: $name"; as alice send film --to-link North --json | tail -n 1 | jq -r '.links[0].message'; } >mail.txt
[ -n "$CONTROL" ] || BATON_HOME=$W/old ${BATON_9F0F77B:?} show mail.txt >/dev/null || exit 2
BATON_HOME=$W/new $B show mail.txt >out 2>&1 && exit 0
grep mistyped out && exit 1; exit 2
