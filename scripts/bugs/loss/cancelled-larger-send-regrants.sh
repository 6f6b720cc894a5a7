#!/bin/bash
# Alice revokes Carol. A stray file lands in the folder, the same command warns that Carol gets this other package, and Alice cancels it. She removes the stray file and the notes.
# The command then gives Carol fewer of the first files, with no word, though --again was never used (S10). WAY=group: the group gains Dave, and the last send has exactly the first files.
# CONTROL=1 leaves the cancelled send out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
mkdir film; echo the fees > film/contract.pdf; echo notes > film/notes.txt; to=bob,carol
[ "${WAY:-}" != group ] || { to=@houses; as alice group add houses bob carol >/dev/null || bad group; }
send(){ as alice send film --to $to --timeout 60s --json 2>err | jq -r .delivery; }
first=$(send); as alice revoke "$first" --to carol >/dev/null || bad revoke
[ "${WAY:-}" != group ] || as alice group add houses dave >/dev/null
if [ -z "${CONTROL:-}" ]; then
  echo stray > film/stray.tmp; second=$(send); echo "the larger send has $(grep -c revoked err) warnings"; as alice cancel "$second" >/dev/null || bad cancel; rm film/stray.tmp
fi
[ "${WAY:-}" = group ] || rm film/notes.txt
third=$(send); [ -n "$third" ] || { grep 'revoked carol' err || bad "last send"; exit 0; }
as carol receive "$third" --out out --timeout 30s >/dev/null 2>&1
[ -e out/film/contract.pdf ] || { echo "Carol stays revoked"; exit 0; }
echo "FAULT: Carol has the contract; $(grep -c revoked err) lines of the send name her revocation"; exit 1
