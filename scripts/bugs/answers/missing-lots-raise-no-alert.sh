#!/bin/bash
# Most of a stopped relay's lot files vanish, as after an fsck or with an old copy of its store. It starts, `status` calls them missing, and `doctor` fails.
# Promise (packaging/alerts.yml): BatonRelayDisk fires if the disk is "losing data". Right: a relay's alert holds, as when they vanish while it runs (CONTROL=1).
# Needs jq, curl and Prometheus (Debian's package will do).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
await() { for _ in $(seq 200); do eval "$1" && return; sleep .3; done; echo "never: $1"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
listed() { await "$B relay status --dir $N/$1 2>&1 | grep -q '^Roster *listed'"; }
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
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2; head -c 20000000 /dev/urandom >film; send film --copies 1
lose() { ls $R/store/lots/*.lot | tail -n +2 | xargs rm; }
stop relay-0; [ -n "$CONTROL" ] || lose; start relay-0 --metrics 127.0.0.1:9440; listed relay-0
[ -z "$CONTROL" ] || { await "get '9090/api/v1/query?query=baton_relay_disk_ok' | grep -q value"; lose; as alice custody $id >/dev/null 2>&1; } &
holding=$(alerts baton-relay 9440) || exit 2; holding=$(grep -o 'BatonRelay\w*' <<<"$holding" | xargs)
$B relay status --dir $R | grep ^Missing || exit 2
echo "lots are missing; /healthz says $(get 9440/healthz); the relay's alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
