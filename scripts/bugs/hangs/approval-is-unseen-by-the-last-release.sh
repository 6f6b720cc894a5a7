#!/bin/bash
# Promise (docs/design/operating.md): `record approve` refuses on a node whose running program would not act on it, and `network status` names the next step.
# A network of format 2 runs bb3da490. The program's file is upgraded, the nodes are not yet restarted, and format 3 is turned on.
# Right: it takes effect, or `record approve` or `network status` asks for a restart. CONTROL=1 restarts the nodes first.
. "${BUGS:?}/prelude.sh"
old=${BATON_F6DAB36:?} running=${BATON_BB3DA490:?}; control && running=$B
B=$old up --relays 3 --time-scale 30
stop record-{0..4}; for i in 0 1 2 3 4; do B=$running start record-$i; done
network '.records_up == 5' || fail "the nodes are not up"
"$B" network change --dir "$N" --format 3 >said 2>&1 || fail "network change: $(cat said)"
for dir in "$N"/record-?; do "$B" record approve --dir "$dir" "$N/next.json" >>said 2>&1 || { tail -n 2 said; exit 0; }; done
network '.epoch == 1' 30 && { echo "format 3 is on"; exit 0; }
tail -n 2 said; "$B" network status --dir "$N" 2>&1 | grep -i '^next' | tee next
grep -qi restart next
