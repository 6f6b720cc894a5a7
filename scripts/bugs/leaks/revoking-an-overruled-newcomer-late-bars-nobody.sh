#!/bin/bash
# Deputy Dora's `add` of Carol lands after Alice has removed Dora. Alice cancels the delivery, revokes Carol, and sends the same path to Bob and Carol.
# Right: the revoke fails, or the send is refused (S15). CONTROL=1: she revokes before she cancels. Needs jq and python3.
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
touch go; wait $adds 2>/dev/null; tried=
for t in $turns; do
  grep -q ${id[t]:0:12} said && as alice status ${id[t]} | grep -i 'carol.*revoked' || continue
  tried=1; [ -n "$CONTROL" ] || must alice cancel ${id[t]} >/dev/null
  as alice revoke ${id[t]} --to carol || continue
  [ -z "$CONTROL" ] || must alice cancel ${id[t]} >/dev/null
  as alice send film$t --to bob,carol --json >sent 2>err || { cat sent; grep -q 'revoked carol' sent err && continue
    echo second >film$t; as alice send film$t --to bob,carol --json >sent 2>err || { cat sent; grep -q 'revoked carol' sent err && continue; exit 2; }; }
  cat err; must carol receive $(jq -r .delivery sent) --out got >/dev/null; cmp film$t got/film$t || exit 2
  echo "the revoke exited 0, and Carol has the file from a later send"; exit 1
done
[ -n "$tried" ] || exit 2; echo "Carol is kept out, or the revoke has failed"
