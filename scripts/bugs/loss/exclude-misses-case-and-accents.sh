#!/bin/bash
# An --exclude that names a folder is ignored with no word, and the folder is delivered (S5): on exFAT when the path is typed in another case, though
# that path opens the folder; and on any disk when the name has its accents decomposed, as from a Mac, and the pattern is typed on a keyboard.
# Right: it is left out, or the send says that the pattern matches nothing, as --only does. Needs exfat-fuse and exfatprogs. CONTROL=1 types the stored bytes.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; umount -l drive 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
exfat(){ truncate -s 100M img && mkfs.exfat img >/dev/null && L=$(losetup -f --show img) || bad "no exfatprogs"; mkdir drive; mount.exfat-fuse $L drive >/dev/null 2>&1; r=$?; losetup -d $L; [ $r = 0 ] || bad "no exfat-fuse"; }
exfat; seen=; stored=$'Prive\xcc\x81'
one(){ mkdir -p "$1/$2"; echo fees > "$1/$2/contract.pdf"; echo picture > "$1/cut.mov"
  as alice send "$1" --to bob --exclude "$W/$1/$([ -n "${CONTROL:-}" ] && echo "$2" || echo "$3")" --timeout 60s --json > result 2> err || { grep -qi 'match\|exclude' err && return; bad "the send"; }
  as bob receive $(jq -r .delivery result) --out out --timeout 60s >/dev/null || bad "the receive"
  [ -n "$(find out -name contract.pdf)" ] && ! grep -qi 'match\|exclude' err && seen+=" $1/$3"; rm -rf out; }
one drive/film Private private
one film "$stored" $'Priv\xc3\xa9'
[ -z "$seen" ] && { echo "left out, or warned of"; exit 0; }; echo "FAULT: delivered with no warning, though --exclude names it:$seen"; exit 1
