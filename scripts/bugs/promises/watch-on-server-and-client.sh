#!/bin/bash
# One watch runs on a folder, and another on a share of it: here bindfs, which passes locks on. Both run, and each would run its hooks on the same files.
# An NFS or SMB server takes a client's lock as one of fcntl's, so that kind is tried too.
# Right: only one of them receives. That is the first, or else the client that has made the lock's file (scripting.md). CONTROL=1 has both on the share.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
mkdir disk share; bindfs --multithreaded --enable-lock-forwarding disk share || fail bindfs; server=disk; [ -n "${CONTROL:-}" ] && server=share
first(){ : >log; BATON_HOME=$W/net/users/bob "$B" watch --from alice --out "$1" --every 200ms >>log 2>&1 & P=$!; for _ in $(seq 600); do grep -q Watching log && return; sleep .1; done; fail "$(cat log)"; }
second(){ BATON_HOME=$W/net/users/carol "$B" watch --from alice --out "$1" --once 2>&1 | grep -q 'watched already' || { echo "FAULT: a second watch runs on $1"; exit 1; }; }
stop(){ kill $P; wait $P; P=; }
if [ -z "${CONTROL:-}" ]; then
  first disk; BATON_HOME=$W/net/users/carol "$B" watch --from alice --out share 2>client & C=$!
  for _ in $(seq 600); do grep -q 'Watching\|watched already' client && break; sleep .1; done
  echo film > film; BATON_HOME=$W/net/users/alice "$B" send film --to bob --timeout 60s >/dev/null 2>&1 || fail send
  for _ in $(seq 600); do grep -q 'received: \|failed: ' log && break; sleep .1; done
  grep -q Watching client && grep -q 'received: ' log && { echo "FAULT: the server's watch receives beside the client's"; kill $C; exit 1; }
  kill $C; wait $C; stop
fi
first $server; second share
[ -z "${CONTROL:-}" ] && python3 -c 'import fcntl; fcntl.lockf(open("disk/.baton-watch", "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)' 2>/dev/null && { echo "FAULT: an NFS client would get the lock"; exit 1; }
stop; first share; second $server; stop
echo "each second watch was refused"
