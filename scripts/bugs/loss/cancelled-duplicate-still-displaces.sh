#!/bin/bash
# Cut 1 is sent, and once more after a touch. Cut 2 follows under the same name. Alice cancels the duplicate and revokes Carol in the only live delivery of cut 1.
# With cut 1 back, the same command gives it to Carol, with no word (S10). WAY=again: the duplicate is made with --again, and both edits come before cut 2. CONTROL=1 has no duplicate.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
head -c 200000 /dev/urandom > cut1; head -c 300000 /dev/urandom > cut2
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
edit(){ [ -z "$second" ] || as alice cancel "$second" >/dev/null || bad cancel; as alice revoke "$first" --to carol >/dev/null || bad revoke; }
cut2(){ cp cut2 film; [ -n "$(send)" ] || bad "cut 2"; }
cp cut1 film; first=$(send); second=; touch film
if [ "${WAY:-}" = again ]; then [ -n "${CONTROL:-}" ] || second=$(send --again --title Final); edit; cut2
else [ -n "${CONTROL:-}" ] || second=$(send); cut2; edit; fi
cp cut1 film
last=$(send); [ -n "$last" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
