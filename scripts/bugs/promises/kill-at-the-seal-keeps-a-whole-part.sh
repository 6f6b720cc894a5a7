#!/bin/bash
# A second part is killed between making its mark "sealed" and writing to it. The whole package arrives, but a hidden copy of all that part stays, blamed on "an earlier version".
# CONTROL=1 kills it one call later. Needs strace.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol,dave
mkdir -p film/{a,b,c}; for d in a b c; do head -c 2000000 /dev/urandom > film/$d/f; done
id=$(as alice send film --to bob --timeout 60s --json 2>err | jq -r .delivery)
BATON_HOME=$W/net/users/bob timeout --foreground -s INT 3 "$B" receive "$id" --out probe --only b --limit 100kB >/dev/null 2>&1; name=$(ls -A probe); [[ $name = .baton-* ]] || fail probe
as bob receive "$id" --out in --only a --timeout 60s >said 2>&1 || fail part
call=write; [ -z "${CONTROL:-}" ] || call=close
(BATON_HOME=$W/net/users/bob strace -f -o /dev/null -P "$W/in/$name/sealed" -P "$W/in/$name/sealed.new" -e inject=$call:signal=KILL "$B" receive "$id" --out in --only b --timeout 60s; :) >said 2>&1
[ -e "in/$name/sealed" ] || [ -e "in/$name/sealed.new" ] || fail "no kill"
as bob receive "$id" --out in --timeout 60s >said 2>&1 && diff -r film in/film || fail whole
[ "$(ls -A in)" = film ] && { echo "only the package is there"; exit 0; }
grep partial said; echo "FAULT: $(du -sk "in/$name" | cut -f1) kB stay hidden"; exit 1
