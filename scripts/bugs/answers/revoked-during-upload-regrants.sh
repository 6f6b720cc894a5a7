#!/bin/bash
# Alice stops an upload to Bob and Carol and revokes Carol, who is not to see the contract; she sends both the folder without it (--again). Later she runs the first command again.
# Carol gets the contract, with no word of her revocation (S10; CHANGELOG: refused "also after other sends"). CONTROL=1 lets the first upload finish before the revocation.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; head -c 6000000 /dev/urandom > film/a.mov; echo the fees > film/contract.pdf
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
BATON_HOME=$W/net/users/alice timeout -s INT 5 "$B" send film --to bob,carol --limit 500kB >/dev/null 2>&1
first=$(as alice sent --json | jq -r 'select(.state=="uploading").delivery'); [ -n "$first" ] || bad "no upload"
[ -z "${CONTROL:-}" ] || [ "$(send)" = "$first" ] || bad resume
as alice revoke "$first" --to carol >/dev/null 2>&1 || bad revoke
[ -n "$(send --exclude contract.pdf --again)" ] || bad "second send"
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "third send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the contract; $(grep -c revoked err) lines of the send name her revocation"; exit 1
