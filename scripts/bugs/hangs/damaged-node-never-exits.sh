#!/bin/bash
# The first 8 KiB of a running record node's record.db are zeroed (WAY=cut: the file is cut to nothing, as by a `cp` over it). A read finds the
# damage, and the node closes its port. But it never exits, never says why, and is deaf to SIGTERM (O10), so no service manager restarts it.
# Right: it exits 5 and says that it is damaged. CONTROL=1 zeroes all the rest of the file instead. Needs jq.
. "${BUGS:?}/prelude.sh"
send(){ echo $RANDOM > f; BATON_HOME=$W/net/users/alice "$B" send f --to bob --again --timeout 60s >/dev/null 2>&1; }
runs(){ grep -qs '^VmRSS' /proc/$1/status; }
ends(){ for _ in $(seq $((10 * $1))); do runs $P || return 0; sleep .1; done; return 1; }
up --relays 4 --users alice,bob
old=$(jq -r '.nodes[] | select(.name == "record-0").pid' net/cluster.json); kill "$old" || fail "no record-0"
while runs $old; do sleep .1; done
"$B" record run --dir net/record-0 > log 2>&1 & P=$!
for i in $(seq 300); do grep -q 'caught up' log && break; sleep .1; done
send || fail "a send failed"; sleep 3; db=net/record-0/store/record.db
if [ -n "${CONTROL:-}" ]; then dd if=/dev/zero of=$db bs=8192 seek=1 count=$(($(stat -c %s $db) / 8192 - 1)) conv=notrunc status=none
elif [ "${WAY:-}" = cut ]; then : > $db
else dd if=/dev/zero of=$db bs=8192 count=1 conv=notrunc status=none; fi
send || fail "the other four did not take a send"
if ! ends 30; then
  kill $P; ends 15 && fail "the damage was not found"
  echo "still there 30 s later, and 15 s after a SIGTERM; lines that speak of damage: $(grep -c damaged log)"; exit 1
fi
wait $P; rc=$?; P=; echo "exit $rc: $(grep -m1 damaged log)"; [ $rc = 5 ] && grep -q damaged log
