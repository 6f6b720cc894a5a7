#!/bin/bash
# No faults. The operator sits behind a proxy that allows only the network's gateway, and must withdraw a stolen key. Promise: with gateways, every command works behind such a proxy.
# Right: `network withdraw` works there as `network status` does, and as it does without the proxy (CONTROL=1). Needs python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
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
proxied() { HTTPS_PROXY=http://127.0.0.1:$(cat port) NO_PROXY= no_proxy= "$@"; }
$B dev up --dir $N --relays 1 --gateway 127.0.0.1:4441 >/dev/null || exit 2
proxied $B network status --dir $N | grep '5 of 5' || exit 2
[ -z "$CONTROL" ] || proxied() { "$@"; }
proxied $B network withdraw --dir $N bob --timeout 30s; code=$?
as bob inbox >/dev/null 2>&1 || { echo "Bob is withdrawn"; exit 0; }
echo "withdraw does not use the gateway: it waits until --timeout (exit $code), and Bob's key still works"; exit 1
