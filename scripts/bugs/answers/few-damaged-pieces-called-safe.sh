#!/bin/bash
# True timers. In a delivery of 600 MB, one bit flips in the same row of seven lots, in all three copies, so that it can't be received. `status`, `custody` and
# a repeated `send` say `safe` (C6, C8, S7). Right: none does. Each has a delivery of its own. CONTROL=1 flips nothing, and then all must say `safe`. Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
ask() { BATON_HOME=$N/users/alice $B "$@" --json 2>/dev/null | tail -1; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
for view in status custody send; do
	head -c 600000000 /dev/urandom > $view; id=$(ask send $view --to bob --timeout 60s | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
	[ -n "$CONTROL" ] || python3 - $N/relay-*/store/lots/$id-{3,9,17,28,40,51,62}-*.lot <<'P' || exit 2
import sys
for name in sys.argv[1:]:
    with open(name, "r+b") as f: f.seek(4 << 20); b = f.read(1); f.seek(4 << 20); f.write(bytes([b[0] ^ 1]))
P
	case $view in
	status) said=$(ask status $id | jq -r .custody) ;;
	custody) said=$(ask custody $id | jq -r .verdict) ;;
	send) BATON_HOME=$N/users/alice $B send send --to bob --timeout 60s >said 2>&1; grep -q 'uploading what is missing' said && said=mended || said=safe ;;
	esac
	echo "$view: $said"
	if [ -n "$CONTROL" ]; then [ "$said" = safe ] || exit 1; else [ "$said" != safe ] || exit 1; fi
	ask cancel $id --yes >/dev/null; rm $view
done
