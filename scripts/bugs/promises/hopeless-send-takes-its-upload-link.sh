#!/bin/bash
# No faults. Promise (docs/reference.md): if no gateway matches a send by an upload link, it needs "a new link or another connection".
# A house behind a proxy sends by an upload link for a region that has no gateway. That fails, so it tries a computer with another connection.
# Right: the link works there, as it does without the first try (CONTROL=1). Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
proxy() { # ALLOWED DELAY: an office's proxy for this test's nodes, at $via; "" allows them all
  python3 - "$@" >port 2>/dev/null <<'PY' &
import socket,sys,threading,time
allowed,delay=sys.argv[1],float(sys.argv[2]); s=socket.create_server(("127.0.0.1",0),backlog=512); print(s.getsockname()[1],flush=True)
def pump(a,b,delay):
    try:
        while d:=a.recv(1<<20): time.sleep(delay); b.sendall(d)
        b.shutdown(socket.SHUT_WR)
    except OSError: pass
def serve(c):
    head=b""
    while not head.endswith(b"\r\n\r\n") and (d:=c.recv(1)): head+=d
    to=head.split()[1].decode()
    if allowed and to!=allowed: c.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"); return c.close()
    u=socket.create_connection(("127.0.0.1",int(to.rsplit(":",1)[1]))); c.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    threading.Thread(target=pump,args=(u,c,delay),daemon=True).start(); pump(c,u,0)
while True: threading.Thread(target=serve,args=(s.accept()[0],),daemon=True).start()
PY
  for _ in $(seq 100); do [ -s port ] || sleep .1; done; via=http://127.0.0.1:$(cat port)
}
$B dev up --dir $N --relays 3 --gateway :0 >/dev/null || exit 2
$B relay run --dir eu --invite "$($B network invite --dir $N --relay eu --region eu 2>/dev/null)" --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:7401 >log 2>&1 &
until $B network status --dir $N 2>&1 | grep -q "^Relays  *4 up"; do ((SECONDS < 90)) || exit 2; sleep .5; done
proxy "$(jq -r '.nodes[]|select(.role=="gateway").addr' $N/cluster.json)" 0
as alice request North --max 1MB --regions eu --copies 1 --json | jq -er .link >link || exit 2
echo 1 >film
if [ -z "$CONTROL" ]; then
  HTTPS_PROXY=$via BATON_HOME=$N/users/office $B send film --request link --timeout 6s 2>said && exit 2
  grep 'only through gateways' said || exit 2
fi
send laptop film --request link && { echo "the link works on the other computer"; exit 0; }
grep "link can't be used" said || exit 2
echo "the send that could upload nothing has taken the link"; exit 1
