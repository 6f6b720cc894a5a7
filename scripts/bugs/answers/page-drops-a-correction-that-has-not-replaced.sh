#!/bin/bash
# Promises: the page's transfers can be resumed after a restart; the earlier version is marked as replaced, and its recipients are warned.
# `baton ui` is killed just after a correction's handoff is on record (a slow line widens that moment). Alice starts it again, and opens Sent.
# Right: version 1 is marked as replaced, at least after Resume, as when she has not opened Sent first (CONTROL=1). Needs jq, curl and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
api() { curl -sS -H "Authorization: Bearer $token" ${2:+-d "$2"} "${url%#*}api/$1"; }
page() { # starts the page of a user as $ui
  : >ui; BATON_HOME=$N/users/$1 $B ui --json >ui 2>/dev/null & ui=$!
  for _ in $(seq 200); do [ -s ui ] || sleep .1; done
  url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || exit 2
}
row() { for _ in $(seq 600); do api transfers | jq -c ".transfers[0] | select($1)" | grep . && return; sleep .1; done; api transfers >&2; return 1; }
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
$B dev up --dir $N --relays 3 >/dev/null || exit 2
echo 1 >film; v1=$(send alice film --to bob) || exit 2
echo 22 >film; proxy "" .15; HTTPS_PROXY=$via page alice
api send '{"places":[{"text":"'$D/film'"}],"earlier":"'$v1'"}' >/dev/null; v2=$(row .delivery | jq -er .delivery) || exit 2
until as alice status $v2 --json 2>/dev/null | grep -q handed_off; do ((SECONDS < 120)) || exit 2; sleep .05; done
kill -9 $ui; wait $ui 2>/dev/null
replaced() { as bob status $v1 --json | jq -e .replaced_by >/dev/null; }
replaced && { echo "the kill came too late"; exit 2; }
page alice; row '.state == "stopped"' >/dev/null || exit 2
[ -n "$CONTROL" ] || api deliveries/$v2/verdict | jq -e ".custody == \"safe\"" >/dev/null || exit 2
api transfers/1/resume {} | grep error || row '.state == "done"' >/dev/null || exit 2
replaced && { echo "version 1 is marked as replaced"; exit 0; }
echo "the page has dropped the stopped row ($(api transfers | jq '.transfers | length') left), and version 1 is never marked as replaced"; exit 1
