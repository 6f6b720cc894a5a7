#!/bin/bash
# The holders are away when Bob begins `receive --mhl`, well before the expiry. It waits for them, but tells the record nothing, so the data is released at `--expires`, and Bob gets nothing
# when they return. Without --mhl the same wait holds off the release. C13; issue 34: "a receive that waits for a holder gets the overtime" (A11, A12). True timers.
# Right: Bob gets the files. CONTROL=1 leaves out --mhl.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; relays=
trap 'kill -CONT $relays 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir film; head -c 1000000 /dev/urandom > film/a.mov; list=(--mhl film.mhl); [ -n "${CONTROL:-}" ] && list=()
D=$(as alice send film --to bob --expires 40s --timeout 60s --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || bad send
relays=$(jq '.nodes[]|select(.role=="relay").pid' net/cluster.json); kill -STOP $relays
BATON_HOME=$W/net/users/bob timeout 180 "$B" receive "$D" --out out "${list[@]}" >/dev/null 2>said & receive=$!
sleep 55; kill -CONT $relays; wait $receive; rc=$?; grep -m1 waiting said | cut -c1-200
[ $rc = 0 ] && cmp film/a.mov out/film/a.mov && { echo "Bob has the files"; exit 0; }
[ "$(as alice status "$D" --json | jq .released)" = true ] || bad "exit $rc: $(tail -2 said)"
echo "FAULT: the data was released under a waiting receive, which exits $rc: $(grep -m1 baton: said)"; exit 1
