#!/bin/bash
# damaged-db-hangs-or-crashes, in the two places that the new walk of a small store leaves out. One bit flips in the list of free pages (its count
# of further pages), or in a small bucket that lies inside its parent's page (its kind). The node fills the memory or hangs, deaf to SIGTERM,
# with no word of damage (O10). Right: each start ends within 6 s with exit 5 and the hint. CONTROL=1 zeroes the page instead. Needs python3.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; wait; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
"$B" dev up --dir net --relays 4 --users alice,bob >/dev/null 2>&1 || bad "no network"
for i in $(seq 12); do echo $i > f; as alice send f --to bob --again >/dev/null 2>&1 || bad "a send failed"; done
"$B" dev down --dir net >/dev/null 2>&1; db=net/record-0/store/record.db; cp $db sound || bad "no record.db"; seen=; fault=0
for damage in freelist inline; do
  python3 - sound $db ${CONTROL:+zero-}$damage <<'PY' || bad "no such page"
import struct, sys
d = bytearray(open(sys.argv[1], "rb").read()); size = struct.unpack_from("<I", d, 24)[0]
_, root, free = max(struct.unpack_from("<Q", d, m * size + 64) + struct.unpack_from("<Q8xQ", d, m * size + 32) for m in (0, 1))
def inline(page):  # where the empty buckets are
    at = page * size; kind, count = struct.unpack_from("<HH", d, at + 8)
    for e in range(at + 16, at + 16 + 16 * count, 16):
        _, pos, key, value = struct.unpack_from("<IIII", d, e)
        if kind == 1: yield from inline(struct.unpack_from("<Q", d, e + 8)[0])
        elif value == 32: yield page, e + pos + key + 16
page, small = next(inline(root)); at = (free if "freelist" in sys.argv[3] else page) * size
if sys.argv[3] == "freelist": d[at + 15] ^= 0x40
elif sys.argv[3] == "inline": d[small + 9] ^= 0x40
else: d[at:at + size] = bytes(size)
open(sys.argv[2], "wb").write(d)
PY
  "$B" record run --dir net/record-0 > log 2>&1 & P=$!; mb=0; asked=
  for tick in $(seq 80); do # one SIGTERM comes after 6 s or at 600 MB, and the end at 1,200 MB
    kb=$(awk '/^VmRSS/ {print $2}' /proc/$P/status 2>/dev/null); [ -n "$kb" ] || break; mb=$((kb / 1024))
    [ -z "$asked" ] && { [ $tick -ge 60 ] || [ $mb -gt 600 ]; } && kill $P && asked=1; [ $mb -gt 1200 ] && break; sleep .1
  done
  { kill -9 $P; wait $P; } 2>/dev/null; rc=$?; P=
  if [ $rc = 137 ]; then said="deaf to SIGTERM, killed at $mb MB after $((tick / 10)) s"; elif grep -q '^goroutine ' log; then said="exit $rc, $(grep -m1 '^fatal\|^panic' log)"; else said="exit $rc"; fi
  [ $rc = 5 ] && grep -q damaged log || fault=1; seen+="$damage: $said. "
done
echo "$seen"; exit $fault
