#!/bin/bash
# Alice sends a folder to a group and revokes Carol, who is not to see the contract; she sends the group the folder without it (--again). The group gains a member, and she runs the
# first command again. Carol gets the contract, with no word of her revocation (S10; CHANGELOG: refused "also after other sends or a change of its group"). CONTROL=1 adds no member.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; echo film > film/a.mov; echo the fees > film/contract.pdf
send(){ as alice send film --to @houses --timeout 60s --json "$@" 2>err | jq -r .delivery; }
as alice group add houses bob carol >/dev/null || bad group
first=$(send); [ ${#first} = 64 ] && as alice revoke "$first" --to carol >/dev/null || bad revoke
[ -n "$(send --exclude contract.pdf --again)" ] || bad "second send"
[ -n "${CONTROL:-}" ] || as alice group add houses dave >/dev/null || bad group
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "third send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the contract; $(grep -c revoked err) lines of the send name her revocation"; exit 1
