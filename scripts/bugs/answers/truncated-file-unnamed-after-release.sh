#!/bin/bash
# Bob has received a folder, and the data is released. One of its files is later cut short, and he runs the receive again. It exits 3, "was received by all its recipients", and names
# no file (V5; in-the-way-after-the-release.md: a tree whose bytes differ "is still named, with exit 5"). Right: the file is named. CONTROL=1 changes the file and keeps its size. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap '$B dev down --dir $N >/dev/null 2>&1; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 --time-scale 10 >/dev/null || exit 2
mkdir reel; echo aaaa > reel/cut; echo bbbb > reel/other
id=$(as alice send reel --to bob --keep 0 --json 2>/dev/null | jq -r .delivery); as bob receive "$id" --out out >/dev/null 2>&1 || exit 2
until [ "$(as alice status $id --json 2>/dev/null | jq .released)" = true ]; do [ $SECONDS -lt 90 ] || exit 2; sleep 1; done
echo aa${CONTROL:+xx} > out/reel/cut
as bob receive $id --out out >said 2>&1; echo "exit $?: $(grep -m1 '^baton' said)"; grep -q reel/cut said
