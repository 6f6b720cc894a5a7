#!/bin/bash
# A source on a share that shows no change time of its own, and keeps pages cached while size and date stay (FUSE with -o auto_cache or kernel_cache). Another machine rewrites the file
# in place during the upload, and keeps its date. The second read, which is to find that, comes from the cache of this computer. Both ends exit 0 with a file that is neither version (S2).
# Right: exit 5, or one version. Needs bindfs. CONTROL=1 makes the same edit through the mount. DROP=1 drops the cached pages after the edit.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays 4 --users alice,bob,carol
mkdir server share; head -c 200000000 /dev/urandom > v1; head -c 200000000 /dev/urandom > v2; cp v1 server/film; touch -d 2020-01-01 server/film
bindfs --ctime-from-mtime ${OPTS--o auto_cache} server share || fail "no bindfs"
BATON_HOME=$W/net/users/alice "$B" send share/film --to bob --limit 60MB --json --timeout 60s >sent 2>err & P=$!
while kill -0 $P && (( $(awk "/^rchar/{print \$2}" /proc/$P/io) < 30000000 )); do sleep .02; done; kill -STOP $P; f=server/film; [ -n "${CONTROL:-}" ] && f=share/film # the pause only keeps the edit from being seen half done
dd if=v2 of=$f conv=notrunc bs=1M status=none; touch -d 2020-01-01 $f; [ -n "${DROP:-}" ] && dd if=share/film iflag=nocache count=0 status=none; sleep 1.5; kill -CONT $P
wait $P; rc=$?; P=; cat err; umount -l share
[ $rc = 5 ] && { echo "the send exits 5"; exit 0; }; [ $rc = 0 ] || fail "the send exits $rc"
as bob receive $(tail -1 sent | jq -r .delivery) --out out --timeout 60s || fail "the receive"
cmp -s out/film v1 && fail "the edit came too late"; cmp -s out/film v2 && { echo "it is the new version"; exit 0; }
echo "FAULT: both exit 0, and Bob signed for a file that is neither version: it is the old one for $(cmp out/film v1 | grep -o 'byte [0-9]*' | cut -c6-) bytes"; exit 1
