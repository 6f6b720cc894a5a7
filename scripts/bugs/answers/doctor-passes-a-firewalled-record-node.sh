#!/bin/bash
# A record node's firewall lets nothing in from other machines, the commonest slip in setting one up. `network status` calls it down, and its own baton_record_ready
# is 0. But `doctor` on its machine says "ok reachability" and exits 0, and /healthz says ok (O15; operators.md: doctor "checks a node's reach").
# Right: doctor exits 1. CONTROL=1: its own calls are dropped too. The node runs as another user, whose calls stand for those of its own machine. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
add() { $B network invite --dir $N --relay $2 >$1.invite 2>/dev/null && $B relay init $1.invite --dir $N/$1 --addr 127.0.0.1:$3 --capacity 10GB --uplink 1Gbit "${@:4}" >/dev/null 2>&1 && start $1; }
lots() { find $N/$1/ -name '*.lot' | wc -l; }
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2; chmod 755 $D $N
get() { python3 -c 'import sys,http.client as h; c=h.HTTPConnection("127.0.0.1",9441,timeout=10); c.request("GET",sys.argv[1]); print(c.getresponse().read().decode().strip())' $1 2>/dev/null; }
stop record-0; chown -R 1234:1234 $N/record-0; port=$(node record-0 addr); port=${port##*:}; others='meta skuid != 1234'; [ -z "$CONTROL" ] || others=
nft "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add rule inet cut out $others tcp dport $port drop" || exit 2
start record-0 --metrics 127.0.0.1:9441; sleep 45
$B network status --dir $N 2>/dev/null | grep '^Records *4 of 5' || exit 2
echo "$(get /metrics | grep ^baton_record_ready); /healthz: $(get /healthz | cut -c1-80)"
$B doctor --dir $N/record-0 >said 2>&1; rc=$?; echo "doctor: exit $rc; $(grep -E 'reachability|service' said | head -1 | cut -c1-120)"; [ $rc = 1 ]
