#!/bin/bash
# Promise: a revocation that exits 0 holds for every correction whose send had not ended.
# With the last release, Alice revokes Bob in version 1 before the correction's handoff, and that send is killed just after its handoff.
# She upgrades and runs the send again. Right: Bob gets nothing, as when the last release runs it again (CONTROL=1). Needs jq and python3.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
up --format 2 --relays 4 --users alice,bob,carol
python3 - $(jq -r '.nodes[] | select(.role == "record").addr' $N/cluster.json) <<'PY' & proxy=$!
import asyncio, os, sys  # a proxy that delays the record nodes' answers by 0.3 s, and holds them from the upload's end until "stall" is removed
passed = 0
async def carry(reader, writer, slow):
    global passed
    try:
        while data := await reader.read(1 << 20):
            if passed < 3000000 <= (passed := passed + len(data)): open("stall", "w")
            if slow: await asyncio.sleep(0.3)
            while slow and os.path.exists("stall"): await asyncio.sleep(0.02)
            writer.write(data); await writer.drain()
    except OSError: pass
    writer.close()
async def serve(reader, writer):
    try: addr = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
    except EOFError: return
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(addr.split(":")[1]))
    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
    await asyncio.gather(carry(reader, far_writer, False), carry(far_reader, writer, addr in sys.argv))
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], file=open("port", "w"), flush=True)
    await server.serve_forever()
asyncio.run(main())
PY
NEW=$B; B=${BATON_9F0F77B:?}
mkdir reel; head -c 3000000 /dev/urandom >reel/film
v1=$(as alice send reel --to bob,carol --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$v1" ] || exit 2
for _ in $(seq 50); do [ -s port ] && break; sleep 0.1; done
head -c 3000000 /dev/urandom >reel/secret
HTTPS_PROXY=http://127.0.0.1:$(<port) BATON_HOME=$N/users/alice $B send reel --replaces $v1 --limit 600kB --json --timeout 60s >sent 2>&1 & send=$!
until [ -e stall ]; do ((SECONDS < 60)) || exit 2; sleep 0.05; done; sleep 2
handed_off() { v2=$(as carol inbox --json 2>/dev/null | jq -r 'select(.replaces and .handed_off).delivery'); [ -n "$v2" ]; }
as alice revoke $v1 --to bob >/dev/null || exit 2
handed_off && { echo "the handoff came before the revocation"; exit 2; }
rm stall
until handed_off; do ((SECONDS < 100)) || exit 2; done
kill -9 $send
wait $send 2>/dev/null; code=$?; echo "the correction exits $code"
[ $code != 0 ] || exit 2
[ "$CONTROL" ] || B=$NEW
as alice send reel --replaces $v1 >/dev/null || exit 2
B=$NEW
as bob receive $v2 --out in >/dev/null 2>&1 || { echo "Bob does not get the correction"; exit 0; }
cmp reel/secret in/reel/secret || exit 2
echo "Bob was revoked before the correction's handoff, and receives it after the rerun has exited 0"; exit 1
