#!/bin/bash
# On exFAT, version 2 of a package is received with --overwrite over version 1, and the sender has changed audio/ to Audio/ and notes.txt to Notes.txt.
# The receive signs, and names the only copies of those as "not in the package" (JSON: extra). Whoever clears the extras deletes signed-for files, and
# until then `check` exits 4 for the folder that was just signed for (V1, V3, V5, V12). Right: the names arrive, or the receive refuses; never is a file
# of the package called extra. Needs exfat-fuse and exfatprogs. CONTROL=1 uses a folder that tells case apart.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays 4 --users alice,bob,carol
exfat(){ truncate -s 100M img && mkfs.exfat img >/dev/null && L=$(losetup -f --show img) || fail "no exfatprogs"; mkdir drive; mount.exfat-fuse $L drive >/dev/null 2>&1; r=$?; losetup -d $L; [ $r = 0 ] || fail "no exfat-fuse"; }
if [ -n "${CONTROL:-}" ]; then mkdir drive; else exfat; fi
mkdir -p film/audio; echo "mix 1" > film/audio/mix.wav; echo notes > film/notes.txt; echo old > film/dropped.txt
send film --to bob; as bob receive $D --out drive --timeout 60s >/dev/null 2>&1 || fail "version 1"
mv film/audio film/Audio; mv film/notes.txt film/Notes.txt; echo "mix 2" > film/Audio/mix.wav; rm film/dropped.txt
send film --to bob; as bob receive $D --out drive --overwrite --timeout 60s --json > result; rc=$?
[ $rc = 5 ] && { echo "refused"; exit 0; }; [ $rc = 0 ] || fail "version 2"
jq -r '.extra[]?' result | while read -r path; do rm -r "$path"; done
as bob check $D drive/film && exit 0
echo "FAULT: it signed, and named its own files as extra: $(jq -r '.extra[]' result | xargs -n1 basename | xargs). Without those, the folder holds: [$(ls drive/film | xargs)]"; exit 1
