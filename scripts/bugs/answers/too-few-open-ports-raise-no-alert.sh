#!/bin/bash
# Three of six volunteers have an open port, and one of those leaves. From then on every send waits. Promise: an alert fires for too few volunteers.
# Right: the condition of some alert holds, as when the three outbound-only relays leave too (CONTROL=1). WAY=full: all ports are open, and other files fill the relays' disks.
# Needs jq, curl and Prometheus (Debian's package will do).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $N/relay-?/store/lots; rm -rf $D' EXIT
P=$(command -v "${PROMETHEUS:-prometheus}") || { echo "needs prometheus, or its path in PROMETHEUS"; exit 2; }
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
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
closed=3; [ "$WAY" = full ] && closed=0
$B dev up --dir $N --relays 6 --outbound-only $closed --time-scale 60 >/dev/null || exit 2
for i in 0 1 2 3 4; do stop record-$i; start record-$i --metrics 127.0.0.1:944$i; for _ in $(seq 100); do [ "$(get 944$i/healthz)" = ok ] && break; sleep .3; done; done
if [ "$WAY" = full ]; then for n in relay-{0..5}; do stop $n; mount -t tmpfs -o size=1M none $N/$n/store/lots || exit 2; cat /dev/zero >$N/$n/store/lots/other 2>/dev/null; start $n; done; else stop relay-0; fi
[ -z "$CONTROL" ] || stop relay-{3,4,5}
sleep 15; head -c 300000 /dev/urandom >film; T=60s as alice send film --to bob >said 2>&1 & sending=$!
sleep 5; holding=$(alerts baton-record 944{0..4}) && kill -0 $sending || exit 2
tail -n 1 said; echo "no send is admitted; alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
