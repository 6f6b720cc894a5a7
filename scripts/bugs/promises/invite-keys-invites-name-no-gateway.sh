#!/bin/bash
# No faults. The root key is kept offline, so an invite key invites. A gateway is added after that key's folder was made. Promise: adding a gateway takes effect at once, and new invites name it.
# Right: a newcomer behind a proxy that allows only the gateway can join, as by the root key's invite (CONTROL=1). WAY=restore: the root's folder is from an earlier backup. Needs jq and python3.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
cat >proxy.py <<'PY'
import socket,sys,threading
allowed=sys.argv[1]; s=socket.create_server(("127.0.0.1",0),backlog=512); print(s.getsockname()[1],flush=True)
def pump(a,b):
    try:
        while d:=a.recv(65536): b.sendall(d)
        b.shutdown(socket.SHUT_WR)
    except OSError: pass
def serve(c):
    head=b""
    while not head.endswith(b"\r\n\r\n") and (d:=c.recv(1)): head+=d
    if head.split()[1:2]!=[allowed.encode()]: c.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"); return c.close()
    host,port=allowed.rsplit(":",1); u=socket.create_connection((host,int(port))); c.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    threading.Thread(target=pump,args=(u,c),daemon=True).start(); pump(c,u)
while True: threading.Thread(target=serve,args=(s.accept()[0],),daemon=True).start()
PY
python3 proxy.py 127.0.0.1:4441 >port 2>/dev/null &
for _ in $(seq 100); do [ -s port ] || sleep .1; done
proxied() { HTTPS_PROXY=http://127.0.0.1:$(cat port) "$@"; }
$B dev up --dir $N --relays 1 >/dev/null && key=$($B network inviter --dir guild $N/network.json) || exit 2
change 1 $N --add-inviter guild=$key --roles user
$B network backup --dir $N --out backup >/dev/null && $B gateway init --dir $N/gateway-0 --network $N/network.json --addr 127.0.0.1:4441 --limit 100Mbit >card 2>/dev/null || exit 2
start gateway-0; sleep 1; $B network gateways --dir $N --add card | grep ': up' || exit 2
folder=guild; [ -n "$CONTROL" ] && folder=$N
[ "$WAY" != restore ] || { folder=restored; $B network restore --dir restored --from backup; } || exit 2
sleep 3; $B network invite --dir $folder --user ann >invite || exit 2
TIMEOUT=10s proxied as ann join invite && { echo "Ann has joined through the gateway"; exit 0; }
as ann join invite >/dev/null 2>&1 || exit 2
echo "the new invite names no gateway, so Ann can't join from behind her proxy"; exit 1
