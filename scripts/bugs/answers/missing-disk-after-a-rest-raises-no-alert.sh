#!/bin/bash
# A relay's disk goes while it rests outside its `--hours`. When they begin it waits for the disk, off the network. Promise: BatonRelayDisk fires if the disk is "full, missing, read-only".
# Right: the condition of a relay's alert holds, as when the disk goes during its hours (CONTROL=1). Needs jq, curl and Prometheus (Debian's package will do).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
P=$(command -v "${PROMETHEUS:-prometheus}") || { echo "needs prometheus, or its path in PROMETHEUS"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .3; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$N/$1/node.log 2>&1 & echo $! >$1.pid; }
get() { curl -s --noproxy '*' 127.0.0.1:$1; }
alerts() { # JOB PORTS: prints the alerts of packaging/alerts.yml whose conditions hold, as Prometheus judges
  local targets=$(printf "'127.0.0.1:%s'," "${@:2}")
  echo "{global: {scrape_interval: 1s, evaluation_interval: 1s}, rule_files: ['${BATON_SRC:?}/packaging/alerts.yml'], scrape_configs: [{job_name: $1, static_configs: [{targets: [$targets]}]}]}" >prom.yml
  "$P" --config.file prom.yml --storage.tsdb.path prom --web.listen-address 127.0.0.1:9090 >prom.log 2>&1 &
  for _ in $(seq 60); do [ "$(get '9090/api/v1/query?query=sum(up)' | jq -r '.data.result[0].value[1]' 2>/dev/null)" = $(($# - 1)) ] && up=1 && break; sleep .5; done
  sleep 4; get 9090/api/v1/alerts | jq -r '.data.alerts[].labels.alertname' | sort -u | xargs; kill $!; [ -n "$up" ]
}
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2; stop relay-0; S=$N/relay-0/store
$B relay set --dir $N/relay-0 --hours $(date -d '+8 seconds' +%T)-$(date -d '+4 hours' +%T) >/dev/null || exit 2
start relay-0 --metrics 127.0.0.1:9440; sleep 3; $B relay status --dir $N/relay-0 | grep -q resting || exit 2
[ -z "$CONTROL" ] || sleep 10
mv $S $S.away; sleep 15; get 9440/healthz | grep missing || exit 2
holding=$(alerts baton-relay 9440) || exit 2; holding=$(grep -o 'BatonRelay\w*' <<<"$holding" | xargs)
echo "the disk is missing; the relay's alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
