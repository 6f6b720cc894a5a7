#!/bin/bash
# `watch --once` has two deliveries to fetch. While it fetches the first, the sender cancels the second (WAY=revoke: revokes it). It exits 3, and its hook hears `arrived` and nothing more of that one
# (U12; journal/unattended.md: "what the sender took back is not missed"; U11). CONTROL=1 cancels just before the watch starts: exit 0, and `ended`.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
head -c 3000000 /dev/urandom > one; echo two > two
send(){ as alice send "$1" --to bob --json 2>/dev/null | jq -r .delivery; }
once(){ as bob watch --from alice --out in --once --limit 500kB --json > events 2>err; }
back(){ if [ "${WAY:-}" = revoke ]; then as alice revoke "$two" --to bob; else as alice cancel "$two"; fi >/dev/null 2>&1 || bad edit; }
once || bad "first watch"; send one >/dev/null; sleep 1; two=$(send two)
[ -z "${CONTROL:-}" ] || back
once & run=$!; sleep 2
[ -n "${CONTROL:-}" ] || back
wait $run; code=$?; told=$(jq -r "select(.delivery==\"$two\").event" events | xargs); tail -n 2 err
cmp -s one in/*/one || bad "the first did not arrive"
[[ $code = 0 && $told = *ended ]] && { echo "exit 0, and told: $told"; exit 0; }
echo "FAULT: exit $code, and of the delivery that was taken back it told only: $told"; exit 1
