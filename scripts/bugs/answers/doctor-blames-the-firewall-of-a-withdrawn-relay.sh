#!/bin/bash
# `doctor` told a withdrawn relay's volunteer to open the firewall (U5). Right: it names the withdrawal, and no firewall. CONTROL=1: no withdrawal.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2
[ -n "$CONTROL" ] || $B network withdraw --dir $N volunteer-1 >/dev/null || exit 2
for _ in {1..30}; do [ -n "$CONTROL" ] || $B relay status --dir $N/relay-1 | grep -q '0 of 5.*withdrawn' && break; sleep 1; done
$B doctor --dir $N/relay-1 >said 2>&1; grep -A1 withdrawn said; [ -n "$CONTROL" ] || grep -q withdrawn said || exit 2
! grep firewall said
