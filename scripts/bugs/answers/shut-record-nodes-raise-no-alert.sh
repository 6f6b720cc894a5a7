#!/bin/bash
# A firewall shuts two record nodes' ports to new connections, and lets the old ones go on. Nobody can send or receive, and both /healthz say 503.
# Promise (O16): alerts fire for nodes down and for no quorum. Right: the condition of one holds, as when the firewall cuts the old connections too (CONTROL=1).
# Needs jq, curl, nft and Prometheus (Debian's package will do).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
await() { for _ in $(seq 200); do eval "$1" && return; sleep .3; done; echo "never: $1"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
P=$(command -v "${PROMETHEUS:-prometheus}") || { echo "needs prometheus, or its path in PROMETHEUS"; exit 2; }
get() { curl -s --noproxy '*' 127.0.0.1:$1; }
alerts() { # JOB PORTS: prints the alerts of packaging/alerts.yml whose conditions hold, as Prometheus judges
  local targets=$(printf "'127.0.0.1:%s'," "${@:2}")
  echo "{global: {scrape_interval: 1s, evaluation_interval: 1s}, rule_files: ['${BATON_SRC:?}/packaging/alerts.yml'], scrape_configs: [{job_name: $1, static_configs: [{targets: [$targets]}]}]}" >prom.yml
  "$P" --config.file prom.yml --storage.tsdb.path prom --web.listen-address 127.0.0.1:9090 >prom.log 2>&1 &
  for _ in $(seq 60); do [ "$(get '9090/api/v1/query?query=sum(up)' | jq -r '.data.result[0].value[1]' 2>/dev/null)" = $(($# - 1)) ] && up=1 && break; sleep .5; done
  sleep 4; get 9090/api/v1/alerts | jq -r '.data.alerts[].labels.alertname' | sort -u | xargs; kill $!; [ -n "$up" ]
}
$B dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2; echo film >film; send film
for i in 0 1 2 3 4; do stop record-$i; start record-$i --metrics 127.0.0.1:944$i; await "get 944$i/healthz | grep -qx ok"; done; sleep 5
a=$(node record-0 addr) b=$(node record-1 addr) new='tcp flags syn / syn,ack'; [ -z "$CONTROL" ] || new=
nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp dport { ${a##*:}, ${b##*:} } $new reject with tcp reset" || exit 2
as bob receive $id --out got --timeout ${WAIT:-30}s >/dev/null 2>&1; (($? == 75)) || exit 2
get 9440/healthz; holding=$(alerts baton-record 944{0..4}) || exit 2
echo "nobody can receive; alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
