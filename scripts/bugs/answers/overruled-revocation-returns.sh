#!/bin/bash
# Carol signs, and is revoked. Alice sends to her after all with --again, and cancels that. The plain command, which 6a0988ed took, is refused, though it passes if Carol had not signed
# (guide: "was cancelled: starts a new delivery"). WAY=other: Carol does not sign, and Bob is revoked in the first delivery afterwards; the refusal names Carol too. CONTROL=1: neither.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
echo film > film
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
first=$(send); [ -n "${CONTROL:-}${WAY:-}" ] || as carol receive "$first" --out out --timeout 30s >/dev/null 2>&1 || bad receive
as alice revoke "$first" --to carol >/dev/null 2>&1 && as alice cancel "$(send --again)" >/dev/null || bad edits
[ "${WAY:-}" != other ] || as alice revoke "$first" --to bob >/dev/null 2>&1 || bad revoke
send >/dev/null; grep 'revoked.*carol' err || { echo "the revocation that was overruled stays so"; exit 0; }; exit 1
