#!/bin/bash
# A folder holds a symlink to a master on another drive, and is sent with --follow-links. The send is stopped, a program rewrites the master's header and index, and the
# drive is unplugged and mounted again. The rerun misses the new mount and trusts the times, so the house signs for the old header with the new index. S2, BR3.
# Right: the house gets the file as it is now, or the send exits 5. Needs root, for a loop device. CONTROL=1 links to the master's folder instead.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
retag(){ for at in 100 299999000; do printf "version two" | dd of=$1 bs=1 seek=$at conv=notrunc,fdatasync status=none; done; }
mkdir disk; truncate -s 450M img && mkfs.${FS:-xfs} -q img && mount -o loop img disk || fail mount
head -c 300000000 /dev/urandom > v1; cp v1 v2; retag v2; cp v1 disk/master.mov; sync -f disk
mkdir film
if [ "${CONTROL:-}" = 1 ]; then ln -s "$W/disk" film/reel; got=out/film/reel/master.mov; else ln -s "$W/disk/master.mov" film; got=out/film/master.mov; fi
BATON_HOME=$W/net/users/alice "$B" send film --follow-links --to bob --limit 10MB >first 2>&1 & P=$!
sleep 7; kill -INT $P; wait $P; [ $? = 130 ] || fail "the first send"
before=$(stat -c %z disk/master.mov); retag disk/master.mov
cp --sparse=always img after-the-cut; umount disk; mount -o loop after-the-cut disk || fail remount    # what the disk holds at this instant
cmp -s v2 disk/master.mov || fail "the new bytes"
[ "$before" = "$(stat -c %z disk/master.mov)" ] || fail "the times reached the disk"
as alice send film --follow-links --to bob >sent 2>err; rc=$?; grep baton: err; [ $rc = 5 ] && exit 0; [ $rc = 0 ] || fail "the rerun: $rc"
as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>err || fail "the receive: $(tail -1 err)"
cmp -s v2 $got && { echo "bob has the file as it is"; exit 0; }
echo "FAULT: bob has signed for a file that differs from the first version in $(cmp -l v1 $got | wc -l) bytes, and from the second in $(cmp -l v2 $got | wc -l)"; exit 1
