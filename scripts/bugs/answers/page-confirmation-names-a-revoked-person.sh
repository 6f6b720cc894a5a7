#!/bin/bash
# Promise: the page can confirm a former deputy's recipients, and says "Nobody who is revoked gets it". Carol is revoked in version 1, after version 2 went out.
# A former deputy added Erin to version 2. Alice ticks the box that confirms the recipients, which posts those that the dialog names.
# Right: version 3 goes to Bob and Erin. CONTROL=1 revokes Carol in version 2 as well. Needs jq and curl.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave,erin >/dev/null || exit 2
api() { curl -sS --noproxy '*' -H "Authorization: Bearer $token" ${2:+-d "$2"} "${url%#*}api/$1"; }
page() {
  BATON_HOME=$N/users/$1 $B ui --json >ui 2>/dev/null & sleep 2
  url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || exit 2
}
row() { for _ in $(seq 100); do api transfers | jq -ce '.transfers[0] | select(.state == "done" or .state == "failed")' && return; sleep .3; done; return 1; }
echo 1 >film; v1=$(send alice film --to bob,carol) && echo 22 >film && v2=$(send alice film --replaces $v1) || exit 2
{ for v in $v1 ${CONTROL:+$v2}; do as alice revoke $v --to carol; done && as alice deputy add dave && as dave add $v2 --to erin && as alice deputy remove dave; } >/dev/null || exit 2
echo 333 >film; page alice; people=$(api preview "{\"places\":[{\"text\":\"$D/film\"}],\"earlier\":\"$v2\"}" | jq -c '[.to[]?.id]')
[ "$(jq length <<<"$people")" = 2 ] || { echo "the dialog does not name just Bob and Erin: $people"; exit 1; }
api send "{\"places\":[{\"text\":\"$D/film\"}],\"earlier\":\"$v2\",\"to\":{\"people\":$people}}" | tee /dev/stderr | jq -e .number && row >row || exit 2
jq -r '.state + ": " + .problem.error + ". " + .problem.hint' row; jq -e '.state == "done"' row >/dev/null
