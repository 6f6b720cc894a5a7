#!/bin/bash
# A page is damaged in a record node that is running. One bit flips in the last page of record.db, in its count of further pages
# (WAY=cycle: a branch names itself as a child). The next use of that page fills the machine's memory, deaf to SIGTERM, with no word of damage (O10). Right: the node exits 5 and says that
# it is damaged. CONTROL=1 flips a bit in the page's own number instead. Needs python3 and jq.
. "${BUGS:?}/prelude.sh"
send(){ echo $RANDOM > f; BATON_HOME=$W/net/users/alice "$B" send f --to bob --again --timeout 60s >/dev/null 2>&1; }
up --relays 4 --users alice,bob
old=$(jq -r '.nodes[] | select(.name == "record-0").pid' net/cluster.json); kill "$old" || fail "no record-0"
while grep -qs '^VmRSS' /proc/$old/status; do sleep .1; done
"$B" record run --dir net/record-0 > log 2>&1 & P=$!
for i in $(seq 300); do grep -q 'caught up' log && break; sleep .1; done
for i in $(seq 8); do send || fail "a send failed"; done
spoil(){ python3 - net/record-0/store/record.db "${WAY:-overflow}" ${CONTROL:+control} <<'PY'
import os, struct, sys
f = os.open(sys.argv[1], os.O_RDWR); d = os.pread(f, 1 << 26, 0); size = struct.unpack_from("<I", d, 24)[0]
_, root, end = max(struct.unpack_from("<Q", d, m * size + 64) + struct.unpack_from("<Q16xQ", d, m * size + 32) for m in (0, 1))
def pages(page):  # of the tree of buckets, and of each bucket
    at = page * size; kind, count, further = struct.unpack_from("<HHI", d, at + 8); yield page, kind, further
    for e in range(at + 16, at + 16 + 16 * count, 16):
        flags, pos, key, _ = struct.unpack_from("<IIII", d, e)
        below = struct.unpack_from("<Q", d, e + 8)[0] if kind == 1 else flags & 1 and struct.unpack_from("<Q", d, e + pos + key)[0]
        if below: yield from pages(below)
cycle = sys.argv[2] == "cycle"
found = [p for p, kind, further in pages(root) if (kind == 1 if cycle else p + further + 1 == end)]
if not found: sys.exit(1)
at = found[-1] * size
if sys.argv[3:]: os.pwrite(f, bytes([d[at + 3] ^ 0x40]), at + 3)
elif cycle: os.pwrite(f, d[at:at + 8], at + 24)
else: os.pwrite(f, bytes([d[at + 15] ^ 0x40]), at + 15)
PY
}
for i in $(seq 30); do kill -STOP $P; spoil; rc=$?; kill -CONT $P; [ $rc = 0 ] && break; send; done; [ $rc = 0 ] || fail "no such page"
(for i in $(seq 40); do [ -e over ] || send; done) & mb=0; asked=
for tick in $(seq 600); do # one SIGTERM comes after 20 s or at 600 MB, and the end at 1,500 MB
  kb=$(awk '/^VmRSS/ {print $2}' /proc/$P/status 2>/dev/null); [ -n "$kb" ] || break; mb=$((kb / 1024))
  [ -z "$asked" ] && { [ $tick -ge 200 ] || [ $mb -gt 600 ]; } && kill $P && asked=1; [ $mb -gt 1500 ] && break; sleep .1
done
{ kill -9 $P; wait $P; } 2>/dev/null; rc=$?; P=; touch over
if [ $rc = 137 ]; then echo "deaf to SIGTERM, killed at $mb MB; lines that speak of damage: $(grep -c damaged log)"; exit 1; fi
echo "exit $rc: $(grep -m1 '^fatal\|^panic\|damaged' log)"
[ $rc = 0 ] && fail "the page was not used again"
[ $rc = 5 ] && grep -q damaged log
