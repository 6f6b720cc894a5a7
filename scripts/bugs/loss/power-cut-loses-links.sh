#!/bin/bash
# Receives a sequence whose held frames are symbolic links onto ext4 without a journal, and cuts the power just after "Complete". No link's inode was synced,
# so the check at the next start clears them: the signed-for package lacks frames. V1 (exit 0 means synced), V2. Right: all is there after every cut.
# Needs root, for a loop device. CONTROL=1 syncs before the cut. MKFS gives other options for mkfs.ext4.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --users alice,bob
mkdir -p film/seq disk; head -c 300000 /dev/urandom > film/black.dpx; for i in $(seq 100); do ln -s ../black.dpx film/seq/$i.dpx; done
D=$(as alice send film --to bob --json 2>/dev/null | jq -r .delivery); [ ${#D} -gt 20 ] || exit 2
bad=0
for try in 1 2 3; do
  rm -f img; truncate -s 320M img && mkfs.ext4 -q ${MKFS:--O ^has_journal} img && mount -o loop img disk || exit 2
  as bob receive $D --out disk/in >/dev/null 2>&1 || exit 2
  [ "${CONTROL:-}" = 1 ] && sync -f disk
  cp --sparse=always img after-the-cut; umount disk    # what the disk holds at this instant
  [ -n "${MKFS:-}" ] || e2fsck -fy after-the-cut >fsck.log 2>&1; mount -o loop after-the-cut disk || exit 2
  diff -r --no-dereference film disk/in/film >differs 2>&1 || { bad=$((bad + 1)); echo "$(wc -l <differs) differences, such as: $(head -1 differs)"; }
  umount disk
done
echo "the package was not whole after $bad of 3 cuts"; [ $bad = 0 ]
