#!/bin/bash
# Guide: "Adding a group does not bring back a member who was revoked alone". In each case `revoke --to bob` exits 0, a group is added, and Bob receives the files, with no warning:
#   paused: the crew is revoked for a while, Bob is then revoked by name, and the crew is added again
#   last:   Carol and later Bob are revoked, one by one, and the crew is added
#   link:   Bob has used a link and is revoked, and the crew is added as a team
# Right: he stays out. CONTROL=1 revokes him while Carol is still a recipient, and adds the crew with --to.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
as alice group add crew bob carol >/dev/null || bad group; back=
send(){ mkdir "$1"; echo secret | tee "$1/a" > "$1/b"; as alice send "$@" --timeout 60s --json 2>/dev/null > sent || bad send; D=$(jq -r .delivery sent); }
edit(){ as alice "$1" "$D" "${@:2}" --timeout 60s >/dev/null || bad "$*"; }
look(){ as bob receive "$D" --out "out-$1" --timeout 60s >/dev/null 2>&1; case $? in 0) back+=" $1" ;; 3) ;; *) bad receive ;; esac; }
send paused --to @crew,dave; [ -n "${CONTROL:-}" ] && edit revoke --to bob
edit revoke --to @crew; edit revoke --to bob; edit add --to @crew; look paused
send last --to @crew,dave; [ -n "${CONTROL:-}" ] && edit revoke --to bob
edit revoke --to carol; edit revoke --to bob; edit add --to @crew; look last
send link --to dave --to-link North; as bob receive "$(jq -r '.links[0].link' sent)" --only a --out claimed >/dev/null 2>&1 || bad "the link" # it takes the link, and signs no receipt
edit revoke --to bob; if [ -n "${CONTROL:-}" ]; then edit add --to @crew; else edit add --to-any Crew=@crew; fi; look link
[ -z "$back" ] && { echo "Bob stayed out"; exit 0; }; echo "FAULT: Bob was revoked alone, and a group brought him the files:$back"; exit 1
