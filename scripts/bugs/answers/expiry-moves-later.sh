#!/bin/bash
# After `expire --expires 30d`, `status --json` is run again and again. Its `expires` goes back and forth by milliseconds, so a later read shows a later time.
# R2; record.md: "A time is rounded up to a second", "no later read returns less or a later time". Right: it never rises. CONTROL=1 gives the term to the send.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
for i in $(seq 20); do
  echo $i > f$i; D=$(as alice send f$i --to bob --expires 30d --timeout 60s --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || bad send
  [ -n "${CONTROL:-}" ] || as alice expire "$D" --expires 30d >/dev/null || bad expire
  last=
  for _ in 1 2 3 4 5 6; do
    shown=$(as alice status "$D" --json 2>/dev/null | jq -r .expires); now=$(date -d "$shown" +%s%N) || bad status
    [ -n "$last" ] && ((now > last)) && { echo "FAULT: expires was $before, and a later read shows $shown"; exit 1; }
    last=$now before=$shown
  done
done
echo "it never rose"
