#!/bin/bash
# Limit: the `revoke` of 9f0f77b stores nothing about a person whose late `add` the `deputy remove` of f6dab36 has overruled. Alice has done so for Carol.
# Right: once she repeats the revoke with this program, version 2 for Carol is refused. Needs jq and python3.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
must() { as "$@" --json 2>err || { cat err >&2; echo "setup failed: $*" >&2; exit 2; }; }
up --format 2 --relays 3 --users alice,bob,carol,dora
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
  echo one >film$t; id[t]=$(must alice send film$t --to bob | jq -r '.delivery // empty' | grep .) || exit 2
done; sleep 1
for t in $turns; do
  HTTPS_PROXY=http://127.0.0.1:$(cat port$t) BATON_HOME=$N/users/dora $B add ${id[t]} --to carol --timeout 25s >/dev/null 2>&1 & adds+=" $!"
done; sleep 6
B=${BATON_F6DAB36:?} as alice deputy remove dora 2>said && grep -q overruled said || { cat said; exit 2; }
touch go; wait $adds
for t in $turns; do
  grep -q "${id[t]:0:12}.*overruled" said && as alice log ${id[t]} | grep -qE 'added +dora' || continue
  for program in ${BATON_9F0F77B:?} $B; do B=$program must alice revoke ${id[t]} --to carol >/dev/null; done
  echo second >film$t
  as alice send film$t --replaces ${id[t]} --to bob,carol --json >sent 2>err || { grep revoked err && exit 0; exit 2; }
  must carol receive $(jq -r '.delivery // empty' sent | tail -1) --out got >/dev/null
  echo "the revoke exited 0, and Carol has version 2"; exit 1
done; exit 2
