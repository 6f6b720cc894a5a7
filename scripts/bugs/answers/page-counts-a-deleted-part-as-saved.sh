#!/bin/bash
# The page says what a partial download leaves out.
# Bob takes a.txt, deletes it, and takes b.txt into the same folder. Right: the row says that a.txt and c.txt are left out. CONTROL=1 takes only b.txt. Needs jq and curl.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 100 reel/a.txt; rnd 100 reel/b.txt; rnd 100 reel/c.txt; V=$(send reel --to bob) || fail send
BATON_HOME=$W/net/users/bob "$B" ui --json >ui 2>/dev/null & pid=$!
for _ in $(seq 200); do [ -s ui ] && break; sleep .1; done
api(){ curl -sS --noproxy "*" -H "Authorization: Bearer ${token:-}" ${2:+-d "$2"} "${url%#*}api/$1"; }
url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || { kill $pid; fail page; }
row(){ for _ in $(seq 100); do api transfers | jq -ce ".transfers[] | select(.number == $1 and (.state == \"done\" or .state == \"failed\"))" && return; sleep .2; done; return 1; }
part(){ row "$(api receive "{\"delivery\":\"$V\",\"place\":{\"text\":\"$W/in\"},\"runs\":[[$1,$(($1+1))]]}" | jq -e .number)" | jq -ce 'select(.state == "done").outcome' || { kill $pid; fail part; }; }
mkdir in; control || { part 1; rm -r in/reel; }
part 2 >outcome; kill $pid; cat outcome; [ "$(ls in/reel)" = b.txt ] || fail "the folder has $(ls in/reel)"
jq -e '.lacks_files == 2' outcome >/dev/null || { echo "FAULT: the folder lacks a.txt and c.txt, and the row names only $(jq -c .left_out outcome)"; exit 1; }
echo "the row names both files"
