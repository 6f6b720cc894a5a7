#!/bin/bash
# True timers. One bit flips in each of the three copies of one lot of a 3 MB delivery. `custody` still says safe, since a
# relay that is asked reads only one of its 70 lots (C5, C8). Right: it does not; a relay's part is far below the 8 MiB that it reads anyway.
# Chance may find the damage, hence three deliveries. CONTROL=1 flips nothing. Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
ask() { BATON_HOME=$N/users/alice $B "$@" --json --timeout 60s 2>/dev/null | tail -1; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
for i in 0 1 2; do head -c 3000000 /dev/urandom > f$i; ids+=($(ask send f$i --to bob | jq -r 'select(.safe).delivery')); done; [ ${#ids[@]} = 3 ] || exit 2
sleep 31 # a relay reads at most twice a minute
for id in ${ids[@]}; do
	lot=$(basename $(ls $N/relay-0/store/lots/$id-*.lot | head -1))
	[ -n "$CONTROL" ] || python3 - $N/relay-*/store/lots/$lot <<'P' || exit 2
import os, sys
for name in sys.argv[1:]:
    with open(name, "r+b") as f: f.seek(16384); b = f.read(1); f.seek(16384); f.write(bytes([b[0] ^ 1])); f.flush(); os.fsync(f.fileno())
P
	verdict=$(ask custody $id | jq -r .verdict); echo "custody: $verdict"
	[ -n "$CONTROL" ] || [ "$verdict" != safe ] || exit 1
done
