#!/bin/bash
# Bob and Carol get a file. It is touched twice, so the same command makes two duplicates, and Alice cancels both. She revokes Carol in the first, the only live one.
# The same command then gives Carol the file, with no word (S10). WAY=expired: one duplicate, which expires. WAY=stopped: one duplicate, whose upload she stopped.
# CONTROL=1 has one duplicate, which she cancels.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
head -c 2000000 /dev/urandom > film
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
first=$(send); touch film; way=${WAY:-two}; [ -z "${CONTROL:-}" ] || way=one
case $way in
  one) as alice cancel "$(send)" >/dev/null || bad cancel;;
  two) second=$(send); touch film; for id in "$second" "$(send)"; do as alice cancel "$id" >/dev/null || bad cancel; done;;
  expired) second=$(send --expires 2s); for i in $(seq 90); do as alice sent --json | grep -q '"state":"expired"' && break; sleep 1; done; [ $i != 90 ] || bad expiry;;
  stopped) BATON_HOME=$W/net/users/alice timeout --foreground -s INT 4 "$B" send film --to bob,carol --limit 200kB >/dev/null 2>&1;;
esac
as alice revoke "$first" --to carol >/dev/null || bad revoke
last=$(send); [ -n "$last" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the file; $(grep -c revoked err) lines of the send name her revocation"; exit 1
