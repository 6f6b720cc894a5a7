#!/bin/bash
# During a long upload Alice gets the house's link with `add --to-link`, mails it to the wrong person, revokes it and makes a new one, as the guide says.
# The send then ends with exit 0 and prints the revoked link as North's, with no warning. Whoever is given that one is refused.
# Promise: Go, Handoff: "Links are those of the options that are not revoked"; A6. Right: it prints the good link, as a rerun does. CONTROL=1 revokes nothing.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || bad "no network"
head -c 6000000 /dev/urandom > film
as alice send film --to-link North --limit 1MB --timeout 60s --json >sent 2>err & send=$!
for _ in $(seq 100); do D=$(as alice sent --json | jq -r 'select(.recipients|length>0).delivery'); [ -n "$D" ] && break; sleep .1; done
as alice add "$D" --to-link North >/dev/null || bad add
[ -n "${CONTROL:-}" ] || as alice revoke "$D" --to North >/dev/null || bad revoke
as alice add "$D" --to-link North >/dev/null || bad add
kill -0 $send || bad "the upload was too quick"; wait $send || bad "the send"; grep warning err
as north receive "$(jq -r '.links[0].link' sent)" --out out --timeout 60s >/dev/null 2>said && { echo "the printed link works"; exit 0; }
grep -q revoked said || bad "$(tail -1 said)"; echo "FAULT: the send exits 0 and prints a link of which the house hears: $(tail -1 said)"; exit 1
