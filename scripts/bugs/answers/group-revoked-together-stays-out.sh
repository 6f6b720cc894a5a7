#!/bin/bash
# Alice revokes a group together, adds Bob back, and then adds the group. That exits 0, leaves Carol and Dave out, and says that each "was revoked alone", which neither was
# (R8; guide: only "a member who was revoked alone" stays out). Right: they come back, or the reason is true. CONTROL=1 does not add Bob first.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
echo film > film; as alice group add crew bob carol dave >/dev/null || bad group
id=$(as alice send film --to @crew --timeout 60s --json 2>/dev/null | jq -r .delivery)
as alice revoke "$id" --to @crew >/dev/null || bad revoke
[ -n "${CONTROL:-}" ] || as alice add "$id" --to bob >/dev/null || bad add
as alice add "$id" --to @crew --json >status 2>err || bad "add of the group"
out=$(jq '[.recipients[]|select(.revoked)]|length' status)
grep -q 'revoked alone' err || { echo "$out stay out, and nobody is called revoked alone"; exit 0; }
echo "FAULT: exit 0, but $out who were revoked with their group stay out as \"revoked alone\""; exit 1
