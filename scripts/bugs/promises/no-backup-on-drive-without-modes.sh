#!/bin/bash
# On a drive that refuses chmod (FAT32 through fusefat; also a FAT stick or a share that is mounted for another owner), `key backup`, `proof` and `report`
# always exit 5, though cp and --mhl write there (A12, R11). Right: the files are written. Needs fusefat and dosfstools. CONTROL=1 uses a plain folder.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays 4 --users alice,bob,carol
mkdir stick; [ -n "${CONTROL:-}" ] || { truncate -s 100M img; mkfs.vfat -F32 img >/dev/null && fusefat -o rw+ img stick >/dev/null 2>&1 || fail "no fusefat"; }
echo film > film; cp film stick/ || fail "the stick"; send film --to bob; echo "a long passphrase" > pass; seen=
BATON_PASSPHRASE_FILE=pass as alice key backup --out stick/me.backup || seen+=" backup"
as alice proof $D --out stick/film.proof || seen+=" proof"; as alice report $D --out stick/film.html || seen+=" report"
[ -z "$seen" ] && exit 0; echo "FAULT: these can't be saved on the stick:$seen"; exit 1
