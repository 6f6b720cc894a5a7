#!/bin/bash
# The sender cancels just after the files have got their final name, which a slow rename stands in for a long last read. The receive exits 3, as if nothing had arrived, and the files are there.
# Right: it signs nothing, and says where they are. CONTROL=1 does not cancel.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3 --users alice,bob
echo film > film; D=$(as alice send film --to bob --json 2>/dev/null | jq -r '.delivery // empty' | grep .) || fail send
mkdir out; BATON_HOME=$W/net/users/bob strace -f -o /dev/null -P "$W/out" -e trace=renameat2 -e inject=renameat2:delay_exit=12s "$B" receive "$D" --out "$W/out" 2>said & receive=$!
for _ in $(seq 600); do [ -e out/film ] && break; sleep .1; done
[ -n "${CONTROL:-}" ] || as alice cancel "$D" >/dev/null || fail cancel
wait $receive; rc=$?; [ -n "${CONTROL:-}" ] && exit $rc
[ $rc = 3 ] && [ -e out/film ] || fail "exit $rc: $(tail -2 said)"
grep "stay at $W/out/film" said || { echo "FAULT: the files are there, and it says only: $(grep baton: said)"; exit 1; }
