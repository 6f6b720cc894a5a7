#!/bin/bash
# Alice sends a folder to Bob and Carol, and revokes Carol, who is not to see the contract. She sends the same folder to both with `--exclude contract.pdf --again`. Later the first command is run again.
# It uploads a second copy of the first delivery, which is still safe, and Carol gets the contract, with no word of her revocation. S10 (if one who was revoked "would get a new delivery of the
# same size, it exits 1 unless you add --again"), S8. Right: it reports the first delivery, or exits 1. CONTROL=1 leaves out the send in between.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir film; echo film > film/a.mov; echo fees > film/contract.pdf
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; grep baton: err >&2; }
first=$(send); [ ${#first} = 64 ] && as alice revoke "$first" --to carol >/dev/null || bad "the first send"
[ -n "${CONTROL:-}" ] || [ -n "$(send --exclude contract.pdf --again)" ] || bad "the second send"
again=$(send); [ -n "$again" ] || { echo "refused"; exit 0; }
as carol receive "$again" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: the rerun made a second delivery beside one that is $(as alice status "$first" --json | jq -r .custody), and Carol has the contract"; exit 1
