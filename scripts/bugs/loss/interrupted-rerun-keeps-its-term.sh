#!/bin/bash
# A send with `--expires 30d` is handed off. It is run again with `--expires 5s` by mistake, and that run is ended with Ctrl-C just as the record
# nodes take the term. The first command is run once more, exits 0 and says "safe to go offline", but leaves the short term (it warns of a
# `baton expire` that nobody ran), and the data is deleted before Bob comes. Promise: S9, "You give other terms: changes the delivery to match".
# Right: the last run's term is in effect. CONTROL=1 lets the mistaken run finish.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 4 --users alice,bob >/dev/null 2>&1 || setup "dev up"
echo film > film; send(){ as alice send film --to bob --timeout 60s --expires "$@"; }
D=$(send 30d --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || setup send
short(){ as alice status "$D" --json --timeout 30s | jq -e '(.expires|sub("\\..*Z";"Z")|fromdate) < now + 1000' >/dev/null; }
# The mistaken run has a slow link: a proxy that holds everything back for 0.3 s. It is interrupted once the record has its term.
python3 - <<'P' & proxy=$!
import asyncio
async def pipe(r, w):
    try:
        while data := await r.read(1 << 16):
            asyncio.get_running_loop().call_later(0.3, lambda d=data: w.is_closing() or w.write(d))
    except OSError: pass
    await asyncio.sleep(0.4); w.close()
async def serve(r, w):
    host, port = (await r.readuntil(b"\r\n\r\n")).split()[1].decode().rsplit(":", 1)
    r2, w2 = await asyncio.open_connection(host, int(port)); w.write(b"HTTP/1.1 200 OK\r\n\r\n")
    await asyncio.gather(pipe(r, w2), pipe(r2, w))
async def main():
    server = await asyncio.start_server(serve, "127.0.0.1", 0); open("port", "w").write(str(server.sockets[0].getsockname()[1])); await server.serve_forever()
asyncio.run(main())
P
until [ -s port ]; do sleep .1; done
set -m; HTTPS_PROXY=http://127.0.0.1:$(cat port) BATON_HOME=$W/net/users/alice "$B" send film --to bob --expires 5s >/dev/null 2>&1 & slip=$!; set +m
for _ in $(seq 500); do short && break; sleep .02; done; short || setup "the short term never showed"
if [ -n "${CONTROL:-}" ]; then sleep 1.5; fi   # it has then noted its request
kill -INT $slip; wait $slip; echo "the mistaken run: exit $?"; kill $proxy
send 30d 2>&1 | grep -E 'warning|safe|baton:'; [ "${PIPESTATUS[0]}" = 0 ] || setup "the last run failed"
sleep 8
as bob receive "$D" --out got --timeout 30s 2>&1 | grep -E '^baton:|^Received'
[ -f got/film ] && { echo "right: the last run's 30 days hold"; exit 0; }
echo "FAULT: send --expires 30d said safe, and the data was deleted seconds later"; exit 1
