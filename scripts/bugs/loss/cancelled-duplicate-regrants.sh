#!/bin/bash
# A group gets a file. Dave joins the group, and the same command begins a second upload, so Alice stops and cancels that, and uses `add` on the first. She revokes Carol in that, the only live one.
# The same command then gives Carol a new delivery, with no word of her revocation (S10; guide: "also once a group or list in the command has other members").
# WAY=touched: no group; the duplicate comes from a touched file, and is cancelled after its handoff. CONTROL=1 leaves the duplicate out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
head -c 4000000 /dev/urandom > film; to=@houses; [ "${WAY:-}" != touched ] || to=bob,carol
send(){ as alice send film --to $to --timeout 60s --json "$@" 2>err | jq -r .delivery; }
as alice group add houses bob carol >/dev/null || bad group
first=$(send); [ -n "$first" ] || bad send
as alice group add houses dave >/dev/null; [ "${WAY:-}" != touched ] || touch film
if [ -z "${CONTROL:-}" ]; then
  if [ "${WAY:-}" = touched ]; then second=$(send); else
    BATON_HOME=$W/net/users/alice timeout -s INT 4 "$B" send film --to $to --limit 300kB >/dev/null 2>&1
    second=$(as alice sent --json | jq -r 'select(.state=="uploading").delivery'); fi
  as alice cancel "$second" >/dev/null || bad cancel
fi
as alice add "$first" --to dave >/dev/null && as alice revoke "$first" --to carol >/dev/null || bad edits
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1 || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the file; $(grep -c revoked err) lines of the send name her revocation"; exit 1
