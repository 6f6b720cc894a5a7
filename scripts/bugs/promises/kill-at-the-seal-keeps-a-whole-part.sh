#!/bin/bash
# A second part is killed between making its mark "sealed" and writing to it. The whole package arrives, but a hidden copy of all that part stays, blamed on "an earlier version".
# CONTROL=1 kills it one call later. Needs strace.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir -p film/{a,b,c}; for d in a b c; do head -c 2000000 /dev/urandom > film/$d/f; done
id=$(as alice send film --to bob --timeout 60s --json 2>err | jq -r .delivery)
BATON_HOME=$W/net/users/bob timeout --foreground -s INT 3 "$B" receive "$id" --out probe --only b --limit 100kB >/dev/null 2>&1; name=$(ls -A probe); [[ $name = .baton-* ]] || bad probe
as bob receive "$id" --out in --only a --timeout 60s >said 2>&1 || bad part
call=write; [ -z "${CONTROL:-}" ] || call=close
(BATON_HOME=$W/net/users/bob strace -f -o /dev/null -P "$W/in/$name/sealed" -P "$W/in/$name/sealed.new" -e inject=$call:signal=KILL "$B" receive "$id" --out in --only b --timeout 60s; :) >said 2>&1
[ -e "in/$name/sealed" ] || [ -e "in/$name/sealed.new" ] || bad "no kill"
as bob receive "$id" --out in --timeout 60s >said 2>&1 && diff -r film in/film || bad whole
[ "$(ls -A in)" = film ] && { echo "only the package is there"; exit 0; }
grep partial said; echo "FAULT: $(du -sk "in/$name" | cut -f1) kB stay hidden"; exit 1
