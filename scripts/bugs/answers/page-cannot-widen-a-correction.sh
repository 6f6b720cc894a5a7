#!/bin/bash
# The page can finish every job that it offers, and has no button that can't work.
# A delivery for Europe has a correction that borrows from it. The page offers "Allow more relays" for both. Alice ticks the other version.
# Right: the correction may then be held in Asia. CONTROL=1 sends a correction that borrows nothing. Needs jq and curl.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 9 >/dev/null 2>&1 || fail network
rnd 8000000 film/a.mov; V1=$(send film --to bob --regions europe) || fail version 1
control && rnd 8000000 film/a.mov
echo fix >film/notes; V2=$(send film --replaces $V1) || fail version 2
BATON_HOME=$W/net/users/alice "$B" ui --json >ui 2>/dev/null & pid=$!
for _ in $(seq 200); do [ -s ui ] && break; sleep .1; done
api(){ curl -sS --noproxy '*' -H "Authorization: Bearer ${token:-}" -d "$2" "${url%#*}api/$1"; }
url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || { kill $pid; fail page; }
api deliveries/$V2/widen '{"holders":{"regions":["asia"]},"with":["'$V1'"]}' | cut -c1-400; kill $pid
as alice status $V2 --json | jq -e '.held_only_on.regions | index("asia")' >/dev/null && { echo "the page has widened it"; exit 0; }
echo "FAULT: the page refuses to widen either version, and has no way to name both"; exit 1
