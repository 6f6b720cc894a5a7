#!/bin/bash
# A master on a drive goes to bob, who is then revoked. The drive comes back at another mount point, and a folder with a symlink to that master is sent to bob with
# --follow-links. The send exits 0 with no warning, and bob gets the master. That breaks S15 ("The same path on any drive counts").
# Right: the send exits 1. Needs root, for a loop device. CONTROL=1 links to the master's folder instead. WAY=first sends the symlink first, and the drive's folder after it.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
direct(){ as alice send "$1/film" --to bob; }
linked(){
  mkdir picks; if [ "${CONTROL:-}" = 1 ]; then ln -s "$W/$1/film" picks; else ln -s "$W/$1/film/master.mov" picks; fi
  as alice send picks --follow-links --to bob
}
first=direct second=linked; [ "${WAY:-}" = first ] && first=linked second=direct
mkdir RAID RAID1; truncate -s 32M img && mkfs.ext4 -q img && mount -o loop img RAID || fail mount
mkdir RAID/film; head -c 1000000 /dev/urandom > RAID/film/master.mov
$first RAID >sent 2>err || fail "the first send"
as alice revoke "$(jq -r .delivery sent)" --to bob >/dev/null 2>&1 || fail "the revocation"
umount RAID && mount -o loop img RAID1 || fail remount
$second RAID1 >sent 2>err; rc=$?; grep baton: err
[ $rc = 1 ] && grep -q 'revoked bob' sent err && { echo "the send is refused"; exit 0; }; [ $rc = 0 ] || fail "the second send: $rc"
as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>&1 && cmp RAID1/film/master.mov "$(find out -name master.mov)" || fail "the receive"
echo "FAULT: bob, who was revoked, has the master; the send gave $(grep -c warning err) warnings"; exit 1
