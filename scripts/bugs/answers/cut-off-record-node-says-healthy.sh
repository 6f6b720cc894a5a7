#!/bin/bash
# Promise (docs/operators.md): /healthz gives 200 for a record node "only while it can vote and write, and the other nodes' calls arrive".
# One node of five loses its line in both directions. Right: 503, as when only the calls to it are lost (CONTROL=1). Needs jq, curl, iptables and setpriv.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $mine; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
get() { curl -s --noproxy '*' 127.0.0.1:9441/$1; }
await() { for _ in $(seq 240); do eval "$1" && return; sleep .5; done; echo "never: $1"; exit 2; }
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2
read -r p addr < <(jq -r '.nodes[0]|"\(.pid) \(.addr)"' $N/cluster.json); kill $p; await "[ ! -e /proc/$p/exe ]"; sleep .5
setpriv --regid 4242 --clear-groups $B record run --dir $N/record-0 --metrics 127.0.0.1:9441 >log 2>&1 & mine=$!
await '[ "$(get healthz)" = ok ]'
iptables -A OUTPUT -p tcp --dport ${addr#*:} -m owner --gid-owner 0 -j DROP || exit 2
[ -n "$CONTROL" ] || for other in $(jq -r '.nodes[1:][].addr' $N/cluster.json); do
  iptables -A OUTPUT -p tcp --dport ${other#*:} -m owner --gid-owner 4242 -j DROP || exit 2
done
await 'get metrics | grep -qx "baton_record_ready 0"'
[ -n "$CONTROL" ] || await 'get metrics | awk "/^baton_record_merges_total.*error/ && \$2 >= 8 {ok=1} END {exit !ok}"'
$B network status --dir $N 2>&1 | grep -F $addr | cut -c1-200; get metrics | grep -E '^baton_(healthy|record_ready)'
health=$(get healthz); echo "no call of another node arrives; /healthz: $health"; [ -n "$health" ] || exit 2; [ "$health" != ok ]
