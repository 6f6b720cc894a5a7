#!/bin/bash
# Promise: the page offers the folder where the earlier version went. Bob received version 1 into Downloads, deleted it there, and received it into Projects.
# Right: Projects is offered for version 2. CONTROL=1 leaves Downloads out. Needs jq and curl.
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
mkdir Mix; echo a >Mix/a.wav; v1=$(send alice Mix --to bob) || exit 2
[ -n "$CONTROL" ] || { as bob receive $v1 --out Downloads >/dev/null && rm -r Downloads/Mix; } || exit 2
as bob receive $v1 --out Projects >/dev/null || exit 2
echo new >Mix/a.wav; v2=$(send alice Mix --replaces $v1) || exit 2
page bob; offered=$(api deliveries/$v2 | jq -r .earlier_in.text); echo "the page offers $offered"; [ $offered = $D/Projects ]
