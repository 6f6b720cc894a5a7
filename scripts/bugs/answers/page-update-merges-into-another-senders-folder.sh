#!/bin/bash
# Promise: the page offers the folder where the earlier version went, and an update of a folder with no earlier version says so.
# Bob took a part of Alice's `Mix` into projA, and all of Carol's `Mix` into projC. For Alice's version 2 the page offers the folder used last, projC. He ticks the box.
# Right: Carol's folder is left alone. With CONTROL=1 he took all of version 1. Needs jq and curl.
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
mkdir -p Mix c/Mix; echo a >Mix/a.wav; echo b >Mix/b.wav; echo z >c/Mix/z.wav
v1=$(send alice Mix --to bob) && other=$(send carol c/Mix --to bob) || exit 2
as bob receive $v1 --out projA $([ -n "$CONTROL" ] || echo --only a.wav) >/dev/null && as bob receive $other --out projC >/dev/null || exit 2
echo new >Mix/a.wav; v2=$(send alice Mix --replaces $v1) || exit 2
page bob; offered=$(api deliveries/$v2 | jq -r ".earlier_in.text // \"$D/projC\"") # the browser remembers the last folder
api receive "{\"delivery\":\"$v2\",\"place\":{\"text\":\"$offered\"},\"update\":true}" | jq -e .number && row
[ "$(ls projC/Mix)" = z.wav ] && { echo "Carol's folder is as it was"; exit 0; }
echo "the update has put Alice's files into Carol's package, with no question:" $(ls projC/Mix); exit 1
