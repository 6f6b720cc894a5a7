#!/bin/bash
# A send is stopped halfway. A program then rewrites the master's header and index in place and calls fdatasync, and the drive loses power within seconds. The new bytes are on it, but the new times
# are not. The rerun trusts the times, exits 0, and the house signs for a file with the old header and the new index. S2 ("versions are never mixed"), BR3.
# Right: the house gets the file as it is now, or the send exits 5. Needs root, for a loop device. CONTROL=1 syncs before the cut. FS=ext4 has a window of 5 s, XFS of 30 s.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
retag(){ for at in 100 299999000; do printf "version two" | dd of=$1 bs=1 seek=$at conv=notrunc,fdatasync status=none; done; }
mkdir disk; truncate -s 450M img && mkfs.${FS:-xfs} -q img && mount -o loop img disk || fail mount
head -c 300000000 /dev/urandom > v1; cp v1 v2; retag v2; cp v1 disk/master.mov; sync -f disk
BATON_HOME=$W/net/users/alice "$B" send disk/master.mov --to bob --limit 10MB >first 2>&1 & P=$!
sleep 7; kill -INT $P; wait $P; [ $? = 130 ] || fail "the first send"
before=$(stat -c %z disk/master.mov); retag disk/master.mov
[ "${CONTROL:-}" = 1 ] && sync -f disk
cp --sparse=always img after-the-cut; umount disk; mount -o loop after-the-cut disk || fail remount    # what the disk holds at this instant
cmp -s v2 disk/master.mov || fail "the new bytes"
[ -n "${CONTROL:-}" ] || [ "$before" = "$(stat -c %z disk/master.mov)" ] || fail "the times reached the disk"
as alice send disk/master.mov --to bob >sent 2>err; rc=$?; grep baton: err; [ $rc = 5 ] && exit 0; [ $rc = 0 ] || fail "the rerun: $rc"
as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>err || fail "the receive: $(tail -1 err)"
cmp -s v2 out/master.mov && { echo "bob has the file as it is"; exit 0; }
echo "FAULT: bob has signed for a file that differs from the first version in $(cmp -l v1 out/master.mov | wc -l) bytes, and from the second in $(cmp -l v2 out/master.mov | wc -l)"; exit 1
