#!/bin/bash
# Promise (O11): with two record nodes gone, the others change the record nodes with `approve --rescue`.
# Two nodes die. The operator's draft has a slip in a new node's address, and the three others approve it. The operator corrects it
# with --instead, as `network change` tells her, and the three approve that with --rescue.
# Right: the network comes back, or a command says how it can. CONTROL=1 makes no slip.
. "${BUGS:?}/prelude.sh"
up --relays 3 --time-scale 30
crash record-0 record-1
for i in 5 6; do "$B" record init --dir "$N/record-$i" --addr 127.0.0.1:720$i >card$i 2>/dev/null || fail "record init"; done
draft() { "$B" network change --dir "$N" --remove "$(node record-0 addr)" --remove "$(node record-1 addr)" --add card5 "$@"; }
rescue() {
  for i in 5 6; do start record-$i --network "$N/next.json"; done
  for i in 2 3 4; do "$B" record approve --dir "$N/record-$i" "$N/next.json" --rescue >approved || fail approve; done
}
if ! control; then
  sed s/:7206/:7260/ card6 >slip
  draft --add slip >/dev/null || fail "network change"
  rescue; sleep 5
  draft --add card6 && fail "a second draft was signed"
  stop record-5 record-6
  draft --add card6 --instead || { echo "--instead refuses a draft that can't take effect"; exit 0; }
else
  draft --add card6 || fail "network change"
fi
rescue
network '.epoch == 1 and .records_up == 5' 45 && { echo "the network is back"; exit 0; }
"$B" network status --dir "$N" 2>&1 | tail -n 14
echo "the network stays down: the corrected draft needs the approval of a dead node"; exit 1
