#!/bin/bash
# The source is on overlayfs over tmpfs (a live system, or a container whose layers are in memory), and a program that has it mapped saves during the send.
# Both ends exit 0 with the head of one version and the tail of another (S2, BR3). Right: exit 5, or one whole version. CONTROL=1 uses the tmpfs itself.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays 4 --users alice,bob,carol
mkdir mem merged; mount -t tmpfs mem mem && mkdir mem/{l,u,w} || fail "no tmpfs"; F=mem/film
[ -n "${CONTROL:-}" ] || { mount -t overlay o -o lowerdir=mem/l,upperdir=mem/u,workdir=mem/w merged || fail "no overlayfs"; F=merged/film; }
head -c 200000000 /dev/urandom > $F
python3 -c '
import mmap, os, sys, time
f = open(sys.argv[1], "r+b"); m = mmap.mmap(f.fileno(), 0)
m[:2] = m[-2:] = b"v1"; open("mapped", "w")
while not os.path.exists("save"): time.sleep(.05)
m[:2] = m[-2:] = b"v2"; time.sleep(600)' $F & P=$!
for _ in $(seq 100); do [ -e mapped ] && break; sleep .1; done; sleep .2
as alice send $F --open-files --to bob --limit 20MB --timeout 60s --json > result 2> err & S=$!
for _ in $(seq 300); do grep -q '^uploading' err && break; sleep .1; done; sleep 2; touch save; wait $S; rc=$?
[ $rc = 5 ] && { echo "the change was noticed"; exit 0; }; [ $rc = 0 ] || fail "the send"
as bob receive $(jq -r .delivery result) --out out --timeout 60s || fail "the receive"
a=$(head -c2 out/film); b=$(tail -c2 out/film); [ $a = $b ] && { echo "wholly $a"; exit 0; }
echo "FAULT: both exit 0, with the head of $a and the tail of $b"; exit 1
