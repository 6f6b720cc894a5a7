#!/bin/bash
# Alice sends a file to a group and revokes Carol. The group gains a member, and she runs the same command again. Carol gets the same file, with no word of her revocation (S10).
# Right: the rerun is refused, and goes through with --again, or once Carol has left the group. CONTROL=1 gives the group no new member.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave,erin >/dev/null 2>&1 || exit 2
group(){ as alice group "$1" houses "${@:2}" >/dev/null || exit 2; }
send(){ as alice send film --to @houses --timeout 60s --json "$@" 2>err | jq -r .delivery; }
fault(){ echo "FAULT: $*"; cat err; exit 1; }
echo film > film; group add bob carol
first=$(send); [ ${#first} = 64 ] && as alice revoke "$first" --to carol >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || group add dave
second=$(send)
[ -n "$second" ] && as carol receive "$second" --out out --timeout 30s >/dev/null 2>&1 && fault "Carol has the file"
[ -n "${CONTROL:-}" ] && exit 0
grep -q 'revoked carol' err || fault "the refusal does not name Carol"
group remove carol; [ -n "$(send)" ] || fault "a group without Carol is refused"
group add carol; [ -n "$(send --again)" ] || fault "--again is refused"
group add erin; [ -n "$(send)" ] || fault "Carol was given the file again, and still holds up the send"
echo "Carol stays revoked until --again"
