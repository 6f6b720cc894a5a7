#!/bin/bash
# The holders are away while a `watch` tries to receive. Each try holds off the release for 30 minutes, but the pause between tries grows to an hour, so the data is released in a pause,
# and is gone when the holders return. A plain `receive` would have had three days. C13; issue 34: "a receive that waits for a holder gets the overtime".
# All times are a sixtieth (--every and --timeout are a little more), and no pause here is over 64 s, which stands for the hour. Right: the files arrive. CONTROL=1 uses `receive`.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; relays= job=
trap 'kill $job 2>/dev/null; kill -CONT $relays 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --time-scale 60 >/dev/null 2>&1 || bad "no network"
head -c 1000000 /dev/urandom > film
D=$(as alice send film --to bob --expires 40s --timeout 60s --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || bad send
relays=$(jq '.nodes[]|select(.role=="relay").pid' net/cluster.json); kill -STOP $relays
command=(watch --from alice --every 1s --timeout 8s); [ -n "${CONTROL:-}" ] && command=(receive "$D")
BATON_HOME=$W/net/users/bob "$B" "${command[@]}" --out out >said 2>&1 & job=$!
sleep 150; kill -CONT $relays
for _ in $(seq 90); do [ -n "$(find out -name film 2>/dev/null | grep -v partial)" ] && { echo "Bob has the files"; exit 0; }; grep -q ended said && break; sleep 1; done
grep -E 'tried again|ended' said | cut -c1-150
[ "$(as alice status "$D" --json | jq .released)" = true ] || bad "$(tail -2 said)"
echo "FAULT: the data was released between the tries of a watch that waited for its holders"; exit 1
