#!/bin/bash
# Promise: a receipt means that the destination held the whole package; a drive that can't hold the names gives exit 5.
# The package has Mix.wav and mix.wav with equal bytes. Bob's exFAT drive is refused, and as the hint advises he takes one with --only.
# Right: no receipt is signed for that part. CONTROL=1 uses a drive that tells case apart.
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
mkdir film mnt; echo stereo >film/Mix.wav; cp film/Mix.wav film/mix.wav
id=$(as alice send film --to bob --json | field delivery) || exit 2
if [ -z "$CONTROL" ]; then
  truncate -s 64M img && mkfs.exfat img >/dev/null && loop=$(losetup -f --show img) || exit 2
  mount.exfat-fuse $loop mnt >/dev/null 2>&1; code=$?; losetup -d $loop; [ $code = 0 ] || exit 2
  as bob receive $id --out mnt; [ $? = 5 ] || exit 2
fi
as bob receive $id --out mnt --only Mix.wav || exit 2
[ $(as alice status $id --json | field state) = delivered ] || { echo "no receipt for a part"; exit 0; }
as bob check $id mnt/film; code=$?
echo "the receipt is signed, and check exits $code, though the folder lists only $(ls mnt/film)"; exit 1
