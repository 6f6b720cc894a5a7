#!/bin/bash
# Two of five record nodes share a site, whose firewall cuts them off from the other nodes, the relays and the users; the monitor still scrapes them. Nobody can send or
# sign, yet the two call each other, so all five give baton_record_ready 1, and no alert in packaging/alerts.yml holds (O16: no quorum, nodes down; a variant of
# no-quorum-without-alert). Right: an alert holds, as when the two can't reach each other either (CONTROL=1). The two run as another user, for the firewall's sake.
. "${BUGS:?}/prelude.sh"
add() { $B network invite --dir $N --relay $2 >$1.invite 2>/dev/null && $B relay init $1.invite --dir $N/$1 --addr 127.0.0.1:$3 --capacity 10GB --uplink 1Gbit "${@:4}" >/dev/null 2>&1 && start $1; }
up --relays 5 --time-scale 20; echo film > f; id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
get() { python3 -c 'import sys,http.client as h; c=h.HTTPConnection("127.0.0.1",int(sys.argv[1]),timeout=10); c.request("GET",sys.argv[2]); print(c.getresponse().read().decode().strip())' "$@" 2>/dev/null; }
chmod 755 $W $N
for i in 0 1 2 3 4; do
  stop record-$i; ((i > 1)) || chown -R 1234:1234 $N/record-$i; start record-$i --metrics 127.0.0.1:944$i
  for _ in {1..100}; do [ "$(get 944$i /healthz)" = ok ] && break; sleep .3; done
done
a=$(node record-0 addr) b=$(node record-1 addr); site="{ ${a##*:}, ${b##*:} }"; inside="add rule inet cut out meta skuid 1234 tcp dport $site ct mark set 1 accept;"; [ -z "$CONTROL" ] || inside=
nft "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add rule inet cut out tcp sport 9440-9444 accept; $inside
  add rule inet cut out ct mark 1 accept; add rule inet cut out tcp dport $site drop; add rule inet cut out meta skuid 1234 drop" || exit 2
as bob receive $id --out out --timeout 60s >/dev/null 2>&1; rc=$?; echo "receive: exit $rc; $($B network status --dir $N 2>/dev/null | grep ^Records)"; [ $rc = 75 ] || exit 2
for i in 0 1 2 3 4; do get 944$i /metrics > m$i; done
python3 - <<'PY'
import re, statistics, sys
texts = [open(f"m{i}").read() for i in range(5)]
def every(name): return [float(v) for t in texts for v in re.findall(rf"^baton_{name} (\S+)", t, re.M)]
def mid(name): return statistics.median(every(name))
ready = every("record_ready")
alerts = dict(NoQuorum=sum(ready) < max(every("record_quorum")), RecordNodeDown=sum(ready) < 5, DeliveriesLost=mid("roster_lost_deliveries") > 0,
    DeliveriesUnknown=mid("roster_unknown_deliveries") > 0, LotsEndangered=mid("roster_endangered_lots") > 0,
    RepairBacklogGrows=mid("roster_backlog_lots") > 100, ShortOfSpace=mid("record_promised_bytes") > .85 * mid("roster_limit_bytes"),
    RelaysVanished=mid("roster_relays") < .8 * 5, TooFewVolunteers=mid("roster_volunteers") < 4, OffersWait=mid("record_waiting_offers") > 0)
firing = [name for name, holds in alerts.items() if holds]
print("baton_record_ready:", ready, "alerts that hold:", firing); sys.exit(0 if firing else 1)
PY
