#!/bin/bash
# A file goes to @crew. Dave joins the group, so the same command makes a second delivery, which expires. Alice revokes Carol in the first, the only live one.
# The same command then gives Carol the file, with no word (S10). WAY=two: two duplicates, both cancelled, before Dave joins. CONTROL=1 cancels one duplicate instead.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
head -c 200000 /dev/urandom > film; as alice group add crew bob carol >/dev/null || bad group
send(){ as alice send film --to @crew --timeout 60s --json "$@" 2>err | jq -r .delivery; }
grow(){ as alice group add crew dave >/dev/null || bad group; }
first=$(send); way=${WAY:-expired}; [ -z "${CONTROL:-}" ] || way=one
case $way in
  one) grow; as alice cancel "$(send)" >/dev/null || bad cancel;;
  expired) grow; second=$(send --expires 2s); for i in $(seq 90); do as alice sent --json | grep -q '"state":"expired"' && break; sleep 1; done; [ $i != 90 ] || bad expiry;;
  two) touch film; second=$(send); touch film; for id in "$second" "$(send)"; do as alice cancel "$id" >/dev/null || bad cancel; done; grow;;
esac
as alice revoke "$first" --to carol >/dev/null || bad revoke
last=$(send); [ -n "$last" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
