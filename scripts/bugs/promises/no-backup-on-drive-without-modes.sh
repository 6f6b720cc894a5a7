#!/bin/bash
# On a drive that refuses chmod (FAT32 through fusefat; also a FAT stick or a share that is mounted for another owner), `key backup`, `proof` and `report`
# always exit 5, though cp and --mhl write there (A12, R11). Right: the files are written. Needs fusefat and dosfstools. CONTROL=1 uses a plain folder.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; umount -l stick 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir stick; [ -n "${CONTROL:-}" ] || { truncate -s 100M img; mkfs.vfat -F32 img >/dev/null && fusefat -o rw+ img stick >/dev/null 2>&1 || bad "no fusefat"; }
echo film > film; cp film stick/ || bad "the stick"; send film --to bob; echo "a long passphrase" > pass; seen=
BATON_PASSPHRASE_FILE=pass as alice key backup --out stick/me.backup || seen+=" backup"
as alice proof $D --out stick/film.proof || seen+=" proof"; as alice report $D --out stick/film.html || seen+=" report"
[ -z "$seen" ] && exit 0; echo "FAULT: these can't be saved on the stick:$seen"; exit 1
