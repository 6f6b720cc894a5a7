#!/bin/bash
# The page offers the folder where the earlier version went, and adds no update to another package of that name.
# Version 1 is refused in downloads, where Carol's "reel" is in the way. Bob takes a part into another folder. He then updates on the page, in the folder that it offers.
# Right: her package is untouched. CONTROL=1 leaves the refused try out. Needs jq and curl.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 100 hers/reel/z.txt; X=$(as carol send hers/reel --to bob --json | jq -r '.delivery // empty' | grep .) && as bob receive $X --out downloads >/dev/null || fail "Carol's reel"
rnd 100 reel/a.txt; rnd 100 reel/b.txt; V1=$(send reel --to bob) || fail version 1
control || { as bob receive $V1 --out downloads; [ $? = 5 ] || fail "no refusal"; }
as bob receive $V1 --out work --only a.txt >/dev/null || fail part
rnd 200 reel/a.txt; V2=$(send reel --replaces $V1) || fail version 2
BATON_HOME=$W/net/users/bob "$B" ui --json >ui 2>/dev/null & pid=$!
for _ in $(seq 200); do [ -s ui ] && break; sleep .1; done
url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || { kill $pid; fail page; }
row(){ for _ in $(seq 100); do api transfers | jq -ce ".transfers[] | select(.number == $1 and (.state == \"done\" or .state == \"failed\"))" && return; sleep .2; done; return 1; }
place=$(api deliveries/$V2 | jq -c .earlier_in); echo "the page offers $place"
n=$(api receive "{\"delivery\":\"$V2\",\"place\":$place,\"update\":true}" | jq -e .number) && row $n | jq -c '{state, outcome}'; kill $pid
diff -rq hers/reel downloads/reel || { echo "FAULT: the page offered the folder that had refused version 1, merged the update into Carol's package and signed"; exit 1; }
echo "Carol's package is untouched"
