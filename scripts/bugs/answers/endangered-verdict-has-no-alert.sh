#!/bin/bash
# Twelve volunteers, three with an open port, of which two leave. `custody` and the record nodes call the delivery endangered, and nothing can repair that. But
# BatonLotsEndangered reads the keepers' figure, which is 0, and no other alert holds (O16: the alerts fire for endangered data; CHANGELOG: they "go by the record
# nodes' own verdicts"). Right: an alert holds while a delivery is endangered. CONTROL=1: all have an open port, so it is safe again. Needs jq and python3.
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
closed=9; [ -z "$CONTROL" ] || closed=0
$B dev up --dir $N --relays 12 --outbound-only $closed --time-scale 20 >/dev/null || exit 2
stop record-0; start record-0 --metrics 127.0.0.1:9441; head -c 100000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; sleep 20; stop relay-1; sleep 45; echo "custody: $(ask alice custody $id | jq -r .verdict)"
python3 - "${BATON_SRC:-/nonexistent}/packaging/alerts.yml" <<'PY'
import http.client, os, re, sys
c = http.client.HTTPConnection("127.0.0.1", 9441, timeout=20); c.request("GET", "/metrics"); text = c.getresponse().read().decode()
m = {k: float(v) for k, v in re.findall(r"^baton_(?:roster|record)_(\w+) (\S+)", text, re.M)}
by_verdict = os.path.exists(sys.argv[1]) and "baton_roster_endangered_deliveries" in open(sys.argv[1]).read()
alerts = dict(Lost=m["lost_deliveries"] > 0, Unknown=m["unknown_deliveries"] > 0, Endangered=m["endangered_lots"] > 0 or by_verdict and m["endangered_deliveries"] > 0,
    Backlog=m["backlog_lots"] > 100, Vanished=m["relays"] < .8 * 12, TooFewVolunteers=m["volunteers"] < 4, OffersWait=m["waiting_offers"] > 0, NotReady=m["ready"] == 0)
firing = [name for name, holds in alerts.items() if holds]
print("endangered_deliveries", m["endangered_deliveries"], "endangered_lots", m["endangered_lots"], "alerts that hold:", firing)
sys.exit(1 if m["endangered_deliveries"] > 0 and not firing else 0)
PY
