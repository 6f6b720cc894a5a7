#!/bin/bash
# Promise: the page can confirm a former deputy's recipients, and names nobody who is revoked. Carol is revoked in version 1, after version 2 went out.
# A former deputy added Erin to version 2. Alice ticks the box that confirms the recipients, which posts those that the form names.
# Right: version 3 goes to Bob and Erin. CONTROL=1 revokes Carol in version 2 as well. Needs jq and curl.
. "${BUGS:?}/prelude.sh"
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave,erin
row() { for _ in $(seq 100); do api transfers | jq -c '.transfers[0] | select(.state == "done" or .state == "failed")' | grep . && return; sleep .3; done; return 1; }
echo 1 >film; v1=$(send alice film --to bob,carol) && echo 22 >film && v2=$(send alice film --replaces $v1) || exit 2
{ for v in $v1 ${CONTROL:+$v2}; do as alice revoke $v --to carol; done && as alice deputy add dave && as dave add $v2 --to erin && as alice deputy remove dave; } >/dev/null || exit 2
echo 333 >film; page alice; people=$(api deliveries/$v2/next | jq -c .to.people)
[ "$(jq length <<<"$people")" = 2 ] || { echo "the form does not name just Bob and Erin: $people"; exit 1; }
api send "{\"places\":[{\"text\":\"$W/film\"}],\"earlier\":\"$v2\",\"to\":{\"people\":$people}}" | tee /dev/stderr | jq -e .number && row >row || exit 2
jq -r '.state + ": " + .problem.error + ". " + .problem.hint' row; jq -e '.state == "done"' row >/dev/null
