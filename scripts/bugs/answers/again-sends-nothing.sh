#!/bin/bash
# `send --mhl` hands off, and then fails to write its list, since that folder has gone. Bob signs, and the relays delete the data. He asks for it once more, and Alice runs `send --again`.
# It exits 0 and makes no delivery: it reports the old one, which nobody can fetch.
# S8: a rerun "starts anew once all have signed ... or with --again". Right: Bob can receive what it reports. CONTROL=1 lets the list be written.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
head -c 4000000 /dev/urandom > film; mkdir lists
as alice send film --to bob --keep 0 --limit 1MB --mhl lists/film.mhl --timeout 60s >/dev/null 2>said & send=$!
for _ in $(seq 100); do D=$(as alice sent --json 2>/dev/null | jq -r .delivery); [ -n "$D" ] && break; sleep .1; done
[ -n "${CONTROL:-}" ] || { rmdir lists; : > lists; }
wait $send; echo "the first send exits $?: $(grep baton: said)"
as bob receive "$D" --out first --timeout 30s >/dev/null 2>&1 || bad receive
for _ in $(seq 60); do [ "$(as alice status "$D" --json 2>/dev/null | jq .released)" = true ] && break; sleep .5; done
as alice send film --to bob --again --timeout 60s --json >sent 2>said || bad "$(tail -1 said)"; jq -c '{safe,delivered,repeated,sent_bytes}' sent
as bob receive "$(jq -r .delivery sent)" --out second --timeout 30s >/dev/null 2>said && { echo "Bob has it again"; exit 0; }
echo "FAULT: send --again exits 0 with the old delivery, and Bob hears: $(grep -m1 baton: said)"; exit 1
