#!/bin/bash
# Promise (R8, versions.md): a revoke that exits 0 is in effect, and bars that person from later versions.
# Dora's overruled add of Carol arrives late. Alice revokes Carol with 9f0f77b.
# Right: the revoke fails, or version 2 for Carol is refused. CONTROL=1: with this program. Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
must() { as "$@" --json 2>err || { cat err >&2; echo "setup failed: $*" >&2; exit 2; }; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dora >/dev/null || exit 2
# line.py TURN is a slow proxy, which holds what the caller says from that turn to speak on, until the file "go" is there.
cat >line.py <<'P'
import os, socket, sys, threading, time
stall, turn, last = int(sys.argv[1]), 0, 0
def carry(source, sink, up):
    global turn, last
    while data := source.recv(1 << 20):
        if up:
            turn, last = turn + (time.time() - last > .2), time.time()
            while turn >= stall and not os.path.exists("go"):
                time.sleep(.05)
        else:
            time.sleep(.3)
            try: data += source.recv(1 << 20, socket.MSG_DONTWAIT)
            except BlockingIOError: pass
        sink.sendall(data)
server = socket.create_server(("127.0.0.1", 0)); print(server.getsockname()[1], flush=True)
while near := server.accept()[0]:
    if request := near.recv(4096):
        far = socket.create_connection(("127.0.0.1", int(request.split()[1].split(b":")[1])))
        near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        for args in (near, far, True), (far, near, False):
            threading.Thread(target=carry, args=args, daemon=True).start()
P
must alice deputy add dora >/dev/null
turns=$(seq 3 12) # one delivery for each moment at which the line may stall
for t in $turns; do
  python3 line.py $t >port$t 2>/dev/null &
  echo one >film$t; id[t]=$(must alice send film$t --to bob | jq -er .delivery) || exit 2
done; sleep 1
for t in $turns; do
  HTTPS_PROXY=http://127.0.0.1:$(cat port$t) NO_PROXY= no_proxy= BATON_HOME=$N/users/dora $B add ${id[t]} --to carol --timeout 25s >/dev/null 2>&1 & adds+=" $!"
done; sleep 6
as alice deputy remove dora 2>said && grep -q overruled said || { cat said; exit 2; }
touch go; wait $adds
for t in $turns; do
  grep -q "${id[t]:0:12}.*overruled" said && as alice log ${id[t]} | grep -qE 'added +dora' || continue
  old=${BATON_9F0F77B:?}; [ -z "$CONTROL" ] || old=$B; B=$old must alice revoke ${id[t]} --to carol >/dev/null
  echo second >film$t
  as alice send film$t --replaces ${id[t]} --to bob,carol --json >sent 2>err || { grep revoked err && exit 0; exit 2; }
  must carol receive $(jq -r '.delivery // empty' sent | tail -1) --out got >/dev/null
  echo "the revoke exited 0, and Carol has version 2"; exit 1
done; exit 2
