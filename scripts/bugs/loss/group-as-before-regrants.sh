#!/bin/bash
# A group gets a file. Dave joins it, and the same command makes a second delivery, so Alice cancels the first. She revokes Carol in the second. Dave leaves the group, and she runs the
# command again: Carol gets a new delivery, with no word of her revocation (S10; guide: "also once a group or list in the command has other members"). CONTROL=1: Bob leaves, not Dave.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
echo film > film
send(){ as alice send film --to @houses --timeout 60s --json "$@" 2>err | jq -r .delivery; }
group(){ as alice group "$1" houses "${@:2}" >/dev/null || bad group; }
group add bob carol; first=$(send); group add dave; second=$(send)
as alice cancel "$first" >/dev/null && as alice revoke "$second" --to carol >/dev/null || bad edits
if [ -n "${CONTROL:-}" ]; then group remove bob; else group remove dave; fi
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "third send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1 || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the file; $(grep -c revoked err) lines of the send name her revocation"; exit 1
