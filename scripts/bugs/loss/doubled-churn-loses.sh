#!/bin/bash
# Simulated, and beyond the 5% churn that the network is built for. 200 relays are as full as admission allows, and then 10% of them leave each hour.
# Repair falls behind, and within a day deliveries are lost (BR5). Right: none is. Lots are four times too large, so that it takes minutes;
# with `--coarse 1 --tick 20s` it loses some too. CONTROL=1 leaves the churn at 5%.
[ -n "$CONTROL" ] || doubled="--doubles-at 2h"
said=$(${BATONLAB:?} sim --relays 200 --deliveries 38 --largest 0 --history 30d $doubled --for 26h --seed 1002 --coarse 4 --tick 1m --outages=false 2>/dev/null | grep '^lost') || exit 2
echo $said; [[ $said =~ ^lost\ +0\  ]]
