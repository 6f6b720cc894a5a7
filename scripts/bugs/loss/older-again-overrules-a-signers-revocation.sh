#!/bin/bash
# Carol signs for cut 1. Alice sends it --again, and cancels that. Only then does she revoke Carol. The same command gives Carol cut 2, of the same size, with no word (S10).
# CONTROL=1: Carol has not signed.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
head -c 200000 /dev/urandom > film; first=$(send)
[ -n "${CONTROL:-}" ] || as carol receive "$first" --out earlier --timeout 30s >/dev/null 2>&1 || bad receive
as alice cancel "$(send --again --title Final)" >/dev/null || bad cancel
as alice revoke "$first" --to carol >/dev/null || bad revoke
head -c 200000 /dev/urandom > film
last=$(send); [ -n "$last" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
