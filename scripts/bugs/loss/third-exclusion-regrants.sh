#!/bin/bash
# Alice sends a folder to Bob and Carol and revokes Carol, who is not to see the contract; she sends both the folder without it (--again). Later she runs the first command with `--exclude notes`.
# That is "fewer of the same files" of a delivery in which Carol is revoked, so it should exit 1 without --again (S10). Carol gets the contract, with no word of her revocation. CONTROL=1 leaves out the send in between.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || exit 2
mkdir film; echo film > film/a.mov; echo the fees > film/contract.pdf; echo n > film/notes
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
first=$(send); [ ${#first} = 64 ] && as alice revoke "$first" --to carol >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || [ -n "$(send --exclude contract.pdf --again)" ] || exit 2
third=$(send --exclude notes); [ -n "$third" ] || { echo "refused"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the contract; $(grep -c revoked err) lines of the send name her revocation"; exit 1
