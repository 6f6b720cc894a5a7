#!/bin/bash
# Alice stops an upload to Bob and Carol and revokes Carol, who is not to see the contract. She sends both the folder without it (--again), and that run fails since a file is saved meanwhile.
# The journal goes with all that it remembers, so the first command gives Carol the contract, with no word (S10). WAY=cancel: she cancels the second send while it runs. CONTROL=1 lets it finish.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; head -c 400000000 /dev/urandom > film/a.mov; echo the fees > film/contract.pdf; echo v1 > film/0-notes.txt
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
uploading(){ as alice sent --json | jq -r 'select(.state=="uploading").delivery'; }
BATON_HOME=$W/net/users/alice timeout -s INT 4 "$B" send film --to bob,carol --limit 3MB >/dev/null 2>&1
first=$(uploading); as alice revoke "$first" --to carol >/dev/null 2>&1 || bad revoke
send --exclude contract.pdf --again --limit 30MB > second & sleep 3
if [ -n "${CONTROL:-}" ]; then :; elif [ "${WAY:-}" = cancel ]; then as alice cancel "$(uploading)" >/dev/null || bad cancel; else echo v2 > film/0-notes.txt; fi
wait; tail -n 2 err; [ -n "${CONTROL:-}" ] || [ ! -s second ] || bad "the second send did not fail"
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "third send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the contract; $(grep -c revoked err) lines of the send name her revocation"; exit 1
