#!/bin/bash
# Alice sends to Bob and Carol, and revokes Carol. Bob loses his key, and Alice gives her contact his new id. The very same command then gives Carol the same file, with no word of
# her revocation (S10). Through a group of the same two contacts it exits 1. CONTROL=1 keeps the id of Bob, and touches the file.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
echo film > film
send(){ as alice send film --to bob,carol --timeout 60s --json 2>err | jq -r .delivery; }
first=$(send); as alice revoke "$first" --to carol >/dev/null || bad revoke
if [ -n "${CONTROL:-}" ]; then touch film; else
  as alice contact remove bob >/dev/null && as alice contact add bob "$(as dave id --json | jq -r .id)" >/dev/null || bad contact; fi
second=$(send); [ -n "$second" ] || { grep 'revoked carol' err || bad "second send"; exit 0; }
as carol receive "$second" --out out --timeout 30s >/dev/null 2>&1 || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the file; $(grep -c revoked err) lines of the send name her revocation"; exit 1
