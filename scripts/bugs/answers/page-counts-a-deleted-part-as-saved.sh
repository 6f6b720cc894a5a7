#!/bin/bash
# The page says what a partial download leaves out.
# Bob takes a.txt, deletes it, and takes b.txt into the same folder. Right: the row says that a.txt and c.txt are left out. CONTROL=1 takes only b.txt. Needs jq and curl.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 100 reel/a.txt; rnd 100 reel/b.txt; rnd 100 reel/c.txt; V=$(send reel --to bob) || fail send
BATON_HOME=$W/net/users/bob "$B" ui --json >ui 2>/dev/null & pid=$!
for _ in $(seq 200); do [ -s ui ] && break; sleep .1; done
url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || { kill $pid; fail page; }
row(){ for _ in $(seq 100); do api transfers | jq -ce ".transfers[] | select(.number == $1 and (.state == \"done\" or .state == \"failed\"))" && return; sleep .2; done; return 1; }
part(){ row "$(api receive "{\"delivery\":\"$V\",\"place\":{\"text\":\"$W/in\"},\"runs\":[[$1,$(($1+1))]]}" | jq -e .number)" | jq -ce 'select(.state == "done").outcome' || { kill $pid; fail part; }; }
mkdir in; control || { part 1; rm -r in/reel; }
part 2 >outcome; kill $pid; cat outcome; [ "$(ls in/reel)" = b.txt ] || fail "the folder has $(ls in/reel)"
jq -e '.lacks_files == 2' outcome >/dev/null || { echo "FAULT: the folder lacks a.txt and c.txt, and the row names only $(jq -c .left_out outcome)"; exit 1; }
echo "the row names both files"
