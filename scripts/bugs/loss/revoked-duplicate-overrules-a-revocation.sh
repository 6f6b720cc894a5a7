#!/bin/bash
# A file has two live deliveries. Carol is revoked in the second; a third is made with --again, and cancelled. Alice then revokes Carol in the first too, so she is revoked in
# every live one. The same command gives her the file, with no word (S10). CONTROL=1 cancels the second before the last send.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
head -c 200000 /dev/urandom > film; first=$(send); touch film; second=$(send); [ -n "$first" ] && [ "$first" != "$second" ] || bad send
as alice revoke "$second" --to carol >/dev/null || bad revoke
as alice cancel "$(send --again)" >/dev/null || bad cancel
as alice revoke "$first" --to carol >/dev/null || bad revoke
[ -z "${CONTROL:-}" ] || as alice cancel "$second" >/dev/null || bad cancel
last=$(send); [ -n "$last" ] || { grep "revoked carol" err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
