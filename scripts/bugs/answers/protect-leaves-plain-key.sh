#!/bin/bash
# The key in the home is a symbolic link, as with a dotfiles folder or a secrets volume. `key protect` says "Your key is protected", but replaces only
# the link: the key is still in plain text where it was kept, and works with no passphrase (guide: Back up your key). Right: the target is
# protected, or the command refuses or warns. CONTROL=1 has no link.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
echo film > film; send film --to bob; H=$W/net/users/bob; kept=$H/key; echo "a long passphrase" > pass
[ -n "${CONTROL:-}" ] || { mkdir vault; kept=$W/vault/key; mv $H/key $kept; ln -s $kept $H/key; }
as bob inbox >/dev/null || { echo "such a key is refused"; exit 0; }
as bob key protect --new-passphrase-file pass 2> err && ! grep -q 'link\|vault' err || { cat err; exit 0; }
cp -r $H copy; rm copy/key; cp $kept copy/key
BATON_HOME=$W/copy "$B" receive $D --out out --timeout 60s || { echo "the key needs its passphrase"; exit 0; }
echo "FAULT: after key protect, the user's key file still receives with no passphrase"; exit 1
