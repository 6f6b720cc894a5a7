#!/bin/bash
# Promise: the page offers the folder where the earlier version went, and an update of a folder with no earlier version says so.
# Bob took a part of Alice's `Mix` into projA, and all of Carol's `Mix` into projC. For Alice's version 2 the page offers the folder used last, projC. He ticks the box.
# Right: Carol's folder is left alone. With CONTROL=1 he took all of version 1. Needs jq and curl.
. "${BUGS:?}/prelude.sh"
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave,erin
row() { for _ in $(seq 100); do api transfers | jq -ce '.transfers[0] | select(.state == "done" or .state == "failed")' && return; sleep .3; done; return 1; }
mkdir -p Mix c/Mix; echo a >Mix/a.wav; echo b >Mix/b.wav; echo z >c/Mix/z.wav
v1=$(send alice Mix --to bob) && other=$(send carol c/Mix --to bob) || exit 2
as bob receive $v1 --out projA $([ -n "$CONTROL" ] || echo --only a.wav) >/dev/null && as bob receive $other --out projC >/dev/null || exit 2
echo new >Mix/a.wav; v2=$(send alice Mix --replaces $v1) || exit 2
page bob; offered=$(api deliveries/$v2 | jq -r ".earlier_in.text // \"$W/projC\"") # the browser remembers the last folder
api receive "{\"delivery\":\"$v2\",\"place\":{\"text\":\"$offered\"},\"update\":true}" | jq -e .number && row
[ "$(ls projC/Mix)" = z.wav ] && { echo "Carol's folder is as it was"; exit 0; }
echo "the update has put Alice's files into Carol's package, with no question:" $(ls projC/Mix); exit 1
