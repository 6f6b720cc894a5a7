#!/bin/bash
# A file has two deliveries. The second is past its expiry, and only Bob's download keeps it. Alice revokes Carol in the first, the only one that is not expired.
# The same command says that the second "has expired", and gives Carol the file with no word (S10). CONTROL=1: Bob does not download.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
head -c 20000000 /dev/urandom > film; first=$(send); touch film; second=$(send --expires 6s); [ -n "$first" ] && [ "$first" != "$second" ] || bad send
if [ -z "${CONTROL:-}" ]; then
  BATON_HOME=$W/net/users/bob timeout 25 "$B" receive "$second" --out bob --limit 100kB >/dev/null 2>&1 & sleep 10
else
  for i in $(seq 90); do as alice sent --json | grep -q '"state":"expired"' && break; sleep 1; done; [ $i != 90 ] || bad expiry
fi
as alice revoke "$first" --to carol >/dev/null || bad revoke
last=$(send --expires 6s); [ -n "$last" ] || { grep "revoked carol" err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
grep -i expired err; echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
