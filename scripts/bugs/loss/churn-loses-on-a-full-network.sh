#!/bin/bash
# docs/promises.md: from 16 volunteers on, baton bears 5% of the relays leaving each hour, and twice that for three days.
# The simulator fills networks of 16 to 200 relays, on truly declared lines, as far as admission allows.
# Right: none loses a delivery, and each has taken on a fair load. CONTROL=1 has hardly any relay leave.
. "${BUGS:?}/prelude.sh"
control && calm=(--churn 0.0001)
faults=0
while read -r least flags; do
  "${BATONLAB:?}" sim --history 30d --outages=false --largest 0 --tick 2m --deliveries 38 $flags "${calm[@]}" >report 2>log
  lost=$(awk '$1 == "lost" {print $2}' report)
  [ -n "$lost" ] || fail "no report: $(tail -n 2 log)"
  grep -E '^(run|lost|closest call|uplink load)' report
  ((lost == 0)) && awk -v least=$least '/^uplink load/ && $3 >= least {full = 1} END {exit !full}' report || ((++faults))
done <<END
0.7 --relays 16 --link-scale 0.05 --smallest 3GB --biggest 14GB --coarse 4 --seed 1 --for 4d
0.7 --relays 16 --link-scale 0.05 --smallest 4GB --biggest 20GB --coarse 4 --seed 104 --doubles-at 2h --for 12h
1.5 --relays 27 --link-scale 0.05 --smallest 10GB --biggest 60GB --seed 1 --doubles-at 2h --for 4h
2.5 --relays 63 --link-scale 0.5 --smallest 200GB --biggest 2TB --coarse 16 --seed 103 --doubles-at 2h --for 12h
2.5 --relays 64 --link-scale 0.5 --smallest 200GB --biggest 2TB --coarse 16 --seed 8 --doubles-at 2h --for 16h
3.2 --relays 200 --link-scale 0.5 --coarse 32 --seed 40 --doubles-at 2h --for 35h
END
((faults == 0)) || { echo "FAULT: $faults networks lost handed-off deliveries, or admitted too little"; exit 1; }
echo "right: nothing was lost"
