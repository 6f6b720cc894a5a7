#!/bin/bash
# `watch --mhl` is stopped with SIGTERM while it makes the hash list of a delivery that it has signed for, and is started again with another --out and the same hook.
# Breaks U14, U11 and the changelog's "Hooks miss no event: not ... after ... a change of --out": the sender sees "delivered", the hook has heard only "arrived", and the new watch exits 0 without a word.
# Right: "received" or "ended" with a path, or at least a warning. CONTROL=1 keeps the folder.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_PATH" >> %s/told\n' "$W" > hook; chmod +x hook
mkdir pk; for i in $(seq 10000); do echo $i > pk/$i; done; head -c 300M /dev/urandom > pk/0
D=$(send pk --to bob) || bad send
BATON_HOME=$W/net/users/bob "$B" watch --from alice --out disk1 --mhl --exec ./hook >/dev/null 2>&1 & P=$!
for i in $(seq 6000); do [ -d disk1/*/pk ] && ! compgen -G 'disk1/*/.baton-*' >/dev/null && break; sleep .01; done
kill $P; wait $P; P=
grep -q received told && bad "too late"; [ "$(as alice status $D --json | jq -r .standing)" = delivered ] || bad "not signed"
out=disk2; [ -n "${CONTROL:-}" ] && out=disk1
as bob watch --once --from alice --out $out --mhl --exec ./hook >said 2>&1; rc=$?
echo "the sender sees delivered; the new watch exits $rc with $(grep -c warning said) warnings; the hook has heard: $(cut -d' ' -f1 told | xargs)"
grep -q '^\(received\|ended\) /' told || grep -q warning said || { echo "FAULT: nobody is told of $(ls -d disk1/*/pk)"; exit 1; }
