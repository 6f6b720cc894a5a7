#!/bin/bash
# --mhl looks at its place only before the download. A file that gets that name meanwhile, here the list of another delivery that is received beside it,
# is replaced with no word, and both exit 0 (V13). Right: the later one exits 5 and the file stays. CONTROL=1 runs one after the other.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
head -c 20000000 /dev/urandom > reel1; echo short > reel2; send reel1 --to bob; A=$D; send reel2 --to bob
slow(){ BATON_HOME=$W/net/users/bob "$B" receive $A --out out --mhl today.mhl --limit 4MB --timeout 60s & P=$!; }
[ -n "${CONTROL:-}" ] || { slow; for _ in $(seq 100); do compgen -G 'out/.baton-*' >/dev/null && break; sleep .1; done; }
as bob receive $D --out out --mhl today.mhl --timeout 60s || bad "the second receive"
[ -z "${CONTROL:-}" ] || slow; [ -e out/reel1 ] && bad "the moment was missed"
wait $P; rc=$?; P=
grep -q $D today.mhl && { echo "the other delivery's list stays; exit $rc"; exit 0; }
echo "FAULT: exit $rc, and the other delivery's hash list is gone"; exit 1
