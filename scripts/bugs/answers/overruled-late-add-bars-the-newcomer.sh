#!/bin/bash
# Promise (docs/record.md): a restatement does not change "whom a later version includes". A limit in the journal.
# Deputy Dora's line stalls during her `add` of Carol, and comes back after Alice has removed her. Alice sends version 2 to Bob and Carol.
# Right: it goes, since nobody has revoked Carol. CONTROL=1: the line never comes back. Needs jq and python3.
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
if [ -n "$CONTROL" ]; then kill -9 $adds; else touch go; fi; wait $adds 2>/dev/null
for t in $turns; do
  grep -q ${id[t]:0:12} said || continue
  echo second >film$t; as alice send film$t --replaces ${id[t]} --to bob,carol >/dev/null 2>err && continue
  cat err; grep -q revoked err || exit 2
  as alice log ${id[t]}; echo "version 2 is refused as if Alice had revoked Carol"; exit 1
done
echo "version 2 goes to Carol"
