#!/bin/bash
# A group is revoked as a whole. It gains a member, and is added again. `add` exits 0, but only the new member is added: the others are said to be
# "revoked alone", which none was (R8; group-brings-back-revoked.md: a group that was revoked together comes back together).
# Right: all three are waiting. CONTROL=1 gives the group no new member.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er 'select(.delivery).delivery' | tail -1; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave,erin >/dev/null 2>&1 || bad network
as alice group add houses bob carol >/dev/null; echo film > film; D=$(send film --to @houses,erin) || bad send
as alice revoke $D --to @houses >/dev/null || bad revoke
[ -n "${CONTROL:-}" ] || as alice group add houses dave >/dev/null
as alice add $D --to @houses >/dev/null || bad add
as alice status $D --json | jq -r '.recipients[] | .name + " " + .standing' | tee said
grep -q revoked said && { echo "FAULT: the group was revoked together, and does not come back"; exit 1; }; exit 0
