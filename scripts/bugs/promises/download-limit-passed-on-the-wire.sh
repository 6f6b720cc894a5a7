#!/bin/bash
# A relay has --download-limit 1Mbit, "never receive faster than this". It only reads that slowly, so the kernel takes megabytes for it at the link's full speed: in
# the worst 10 s of one plain send several times the limit arrives, and the month's count lacks it until it is read (O1). Right: at most 1.5 times the limit, as for
# --upload-limit during a receive (CONTROL=1). nftables counts the bytes of the relay's port and of its own connections, for which it runs as another user. Needs jq.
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
ip link set lo mtu 1500 && $B dev up --dir $N --relays 3 >/dev/null || exit 2; chmod 755 $D $N; head -c 30000000 /dev/urandom > f
[ -z "$CONTROL" ] || { id=$(ask alice send f --to bob | jq -r .delivery); stop relay-1 relay-2; }
stop relay-0; $B relay set --dir $R --download-limit 1Mbit --upload-limit 1Mbit >/dev/null; chown -R 1234:1234 $R; port=$(node relay-0 addr); port=${port##*:}
nft "add table inet m; add counter inet m down; add counter inet m up; add chain inet m out { type filter hook output priority 0; }
  add rule inet m out meta skuid 1234 ct direction original ct mark set 1; add rule inet m out tcp dport $port counter name down accept; add rule inet m out tcp sport $port counter name up accept
  add rule inet m out ct mark 1 ct direction reply counter name down; add rule inet m out ct mark 1 ct direction original counter name up" || exit 2
start relay-0; relay .reachable || exit 2; sleep 3; way=down; [ -z "$CONTROL" ] || way=up
count() { echo $(date +%s.%N) $(nft -j list counter inet m $way | jq '.nftables[1].counter.bytes'); }; count > counts
if [ -z "$CONTROL" ]; then BATON_HOME=$N/users/alice $B send f --to bob; else BATON_HOME=$N/users/bob $B receive $id --out out; fi >/dev/null 2>&1 &
for _ in {1..45}; do sleep 1; count; done >> counts
awk -v way=$way '{ t[NR] = $1; b[NR] = $2; for (i = NR; i > 0 && t[NR] - t[i] < 10; i--); if (i > 0 && (r = (b[NR] - b[i]) * 8e-6 / (t[NR] - t[i])) > worst) worst = r }
  END { printf "with a limit of 1 Mbit/s, the worst 10 s had %.1f Mbit/s %s\n", worst, way; exit worst < .5 ? 2 : worst > 1.5 }' counts
