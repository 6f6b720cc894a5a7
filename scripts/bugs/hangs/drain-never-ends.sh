#!/bin/bash
# True timers. A drain never ends, and says that lots "still lack other holders", though others have signed for them all and `custody` says `safe`
# (O3, U5; operators.md: "the relay exits once others have signed for all its lots"). Right: it ends.
#   WAY=slow (default): plain use. The relay has `--download-limit 500kbit`. Its 16 audits at a time share the link, and all miss their 3 s.
#   WAY=cut: it can't reach one other holder, which all others reach. The keepers count that copy, so nobody makes another.
# CONTROL=1 leaves the limit or the cut out. Needs jq and nft.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
lots() { find $N/$1 -name '*.lot' | wc -l; }
relays=24; [ "$WAY" != cut ] || relays=5
$B dev up --dir $N --relays $relays >/dev/null || exit 2; sleep 5
head -c 70000000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
leaver=$(for ((i = 0; i < relays; i++)); do echo $(lots relay-$i) relay-$i; done | sort -n | tail -1 | cut -d' ' -f2); echo "$leaver has $(lots $leaver) lots"
stop $leaver
if [ -n "$CONTROL" ]; then :; elif [ "$WAY" = cut ]; then
  other=relay-0; [ $leaver != $other ] || other=relay-1
  nft "add table inet t; add chain inet t o { type filter hook output priority 0; }; add rule inet t o meta skgid 5000 tcp dport $(node $other addr | cut -d: -f2) drop" || exit 2
else $B relay set --dir $N/$leaver --download-limit 500kbit >/dev/null || exit 2; fi
setpriv --regid 5000 --clear-groups $B relay run --dir $N/$leaver >>$N/$leaver/node.log 2>&1 & sleep 10; began=$SECONDS
timeout 400 $B relay drain --dir $N/$leaver >said 2>&1 & drain=$!
safe=0; while kill -0 $drain 2>/dev/null && ((safe < 8)); do sleep 15; [ "$(ask alice custody $id | jq -r .verdict)" != safe ] || ((++safe)); done
if ! kill -0 $drain 2>/dev/null; then wait $drain; rc=$?; echo "drain: exit $rc within $((SECONDS - began)) s"; [ $rc = 0 ] && exit 0; exit 2; fi
fewest=$(find $N -name '*.lot' ! -path "$N/$leaver/*" | sed 's/.*\///' | cut -d- -f2 | sort | uniq -c | sort -n | awk '{print $1; exit}')
echo "after $((SECONDS - began)) s: custody said safe $safe times, and every lot is on $fewest other disks; $($B relay status --dir $N/$leaver | grep ^Drain)"
exit 1
