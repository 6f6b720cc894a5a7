#!/bin/bash
# Promise (docs/operators.md): /healthz gives 200 for a record node "only while it can vote and write, and the other nodes' calls arrive".
# One node of five loses its line in both directions. Right: 503, as when only the calls to it are lost (CONTROL=1). Needs jq, curl, iptables and setpriv.
. "${BUGS:?}/prelude.sh"
get() { curl -s --noproxy '*' 127.0.0.1:9441/$1; }
up --relays 1 --time-scale 20
read -r p addr < <(jq -r '.nodes[0]|"\(.pid) \(.addr)"' $N/cluster.json); kill $p; await "ended $p"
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
