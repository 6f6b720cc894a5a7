#!/usr/bin/env bash
# Promise (A10; docs/limits.md: "`heal` has the holders read everything first"): if heal exits 0, a receive then succeeds.
# Six lots are damaged in every copy. The holders' reading takes some seconds (strace slows their reads; at real sizes it takes
# hours). Meanwhile Alice's line, an office's proxy, is down for 3 s. CONTROL=1 leaves that outage out.
# In so small a package an audit often meets the damage by chance. So there are up to four rounds.
. "${BUGS:?}/prelude.sh"
up --relays 3
TIMEOUT=60s
sed 's/("127.0.0.1", 0)/("127.0.0.1", 3128)/' "$BUGS/proxy.py" >proxy.py
line() { : >port; python3 proxy.py "" 0 >port 2>/dev/null & line=$!; await '[ -s port ]'; }
line
for round in $(seq ${ROUNDS:-4}); do
  rnd 12000000 film$round
  id=$(send film$round --to bob) || fail send
  lots=$(ls "$R/store/lots" | sed -n "s/^$id-\([0-9]*\)-.*\.lot$/\1/p" | sort -n) tracers=()
  for r in 0 1 2; do
    strace -f -qq -o /dev/null -e trace=io_submit -e inject=io_submit:delay_enter=700ms -p "$(pid_of relay-$r)" & tracers+=($!)
  done
  for r in 0 1 2; do await "! grep -qs '^TracerPid:.0' /proc/$(pid_of relay-$r)/task/*/status"; done
  for lot in $(tail -n 6 <<<"$lots"); do for f in "$N"/relay-?/store/lots/"$id-$lot"-*.lot; do
    printf damaged | dd of="$f" bs=1 seek=140000 conv=notrunc status=none
  done; done
  : >healed
  HTTPS_PROXY=http://127.0.0.1:3128 NO_PROXY= as alice heal "$id" film$round >healed 2>&1 & heal=$!
  await "grep -qs 'holders check' healed || ended $heal"; began=$SECONDS
  control || { sleep 1; kill $line; sleep 3; line; }
  within 24 "ended $heal"; kill "${tracers[@]}"; wait "${tracers[@]}" # the disks are fast again
  wait $heal; code=$?
  cut -c1-200 healed; echo "round $round: heal exits $code, $((SECONDS - began)) s after the reading began"
  ((code == 0)) || continue
  TIMEOUT=30s as bob receive "$id" --out got$round >received 2>&1 && cmp film$round got$round/film$round && continue
  tail -n 2 received | cut -c1-200; as alice custody "$id" 2>&1 | tail -n 3
  echo "BUG: heal has exited 0, and Bob can't get the film"; exit 1
done
echo "right: Bob gets the film after each heal that exits 0"
