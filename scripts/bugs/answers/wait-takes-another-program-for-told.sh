#!/bin/bash
# `status --wait --exec ./notify.sh` is run for one delivery in two folders, each with a notify.sh of its own.
# Breaks U14: the second program is never run, and the command exits 0 as if it had been told.
# Right: each hears "delivered". CONTROL=1 names the second by its full path.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
echo 1 > f; D=$(send f --to bob) && as bob receive $D --out out >/dev/null 2>&1 || bad send
for team in billing production; do mkdir $team; : > $team/told; printf '#!/bin/sh\necho $BATON_EVENT >> %s/told\n' "$W/$team" > $team/notify.sh; chmod +x $team/notify.sh; done
(cd billing; as alice status $D --wait --exec ./notify.sh >/dev/null 2>&1) || bad wait
program=./notify.sh; [ -n "${CONTROL:-}" ] && program=$W/production/notify.sh
(cd production; as alice status $D --wait --exec $program >/dev/null 2>&1); rc=$?
echo "billing heard: $(xargs < billing/told); production's wait exits $rc, and it heard: $(xargs < production/told)"
[ $rc != 0 ] || grep -q delivered production/told || { echo FAULT; exit 1; }
