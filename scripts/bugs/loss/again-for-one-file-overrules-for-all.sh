#!/bin/bash
# Carol is revoked in a folder, and gets only its notes, with --again. A larger send is cancelled. Fewer of the first files, with the master, then go to her with no word (S10).
# CONTROL=1 leaves out the send of the notes.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
send(){ as alice send film --to bob,carol --timeout 60s --json "$@" 2>err | jq -r .delivery; }
mkdir film; echo notes > film/notes; echo scratch > film/scratch; head -c 200000 /dev/urandom > film/master
as alice revoke "$(send)" --to carol >/dev/null || bad revoke
[ -n "${CONTROL:-}" ] || [ -n "$(send --again --exclude master --exclude scratch)" ] || bad notes
echo more > film/more; as alice cancel "$(send)" >/dev/null || bad cancel
rm film/more film/scratch
last=$(send); [ -n "$last" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$last" --out out --timeout 30s >/dev/null 2>&1 && diff -r film out/film || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the files; $(grep -c revoked err) lines of the send name her revocation"; exit 1
