#!/bin/bash
# The page can finish every job that it offers, and has no button that can't work.
# A delivery for Europe has a correction that borrows from it. The page offers "Allow more relays" for both. Alice ticks the other version.
# Right: the correction may then be held in Asia. CONTROL=1 sends a correction that borrows nothing. Needs jq and curl.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 9
rnd 8000000 film/a.mov; V1=$(send film --to bob --regions europe) || fail version 1
control && rnd 8000000 film/a.mov
echo fix >film/notes; V2=$(send film --replaces $V1) || fail version 2
BATON_HOME=$W/net/users/alice "$B" ui --json >ui 2>/dev/null & pid=$!
for _ in $(seq 200); do [ -s ui ] && break; sleep .1; done
api(){ curl -sS --noproxy '*' -H "Authorization: Bearer ${token:-}" -d "$2" "${url%#*}api/$1"; }
url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || { kill $pid; fail page; }
api deliveries/$V2/widen '{"holders":{"regions":["asia"]},"with":["'$V1'"]}' | cut -c1-400; kill $pid
as alice status $V2 --json | jq -r '.held_only_on.regions[]?' | grep -qx asia && { echo "the page has widened it"; exit 0; }
echo "FAULT: the page refuses to widen either version, and has no way to name both"; exit 1
