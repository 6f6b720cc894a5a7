#!/bin/bash
# Promise: the page offers the folder where the earlier version went. Bob received version 1 into Downloads, deleted it there, and received it into Projects.
# Right: Projects is offered for version 2. CONTROL=1 leaves Downloads out. Needs jq and curl.
. "${BUGS:?}/prelude.sh"
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave,erin
mkdir Mix; echo a >Mix/a.wav; v1=$(send alice Mix --to bob) || exit 2
[ -n "$CONTROL" ] || { as bob receive $v1 --out Downloads >/dev/null && rm -r Downloads/Mix; } || exit 2
as bob receive $v1 --out Projects >/dev/null || exit 2
echo new >Mix/a.wav; v2=$(send alice Mix --replaces $v1) || exit 2
page bob; offered=$(api deliveries/$v2 | jq -r .earlier_in.text); echo "the page offers $offered"; [ $offered = $W/Projects ]
