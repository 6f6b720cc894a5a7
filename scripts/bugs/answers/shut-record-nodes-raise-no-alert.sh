#!/bin/bash
# A firewall shuts two record nodes' ports to new connections, and lets the old ones go on. Nobody can send or receive, and both /healthz say 503.
# Promise (O16): alerts fire for nodes down and for no quorum. Right: the condition of one holds, as when the firewall cuts the old connections too (CONTROL=1).
# Needs jq, curl, nft and Prometheus (Debian's package will do).
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 4 --time-scale 20; echo film >film; send film
for i in 0 1 2 3 4; do stop record-$i; start record-$i --metrics 127.0.0.1:944$i; await "get 944$i/healthz | grep -qx ok"; done; sleep 5
a=$(node record-0 addr) b=$(node record-1 addr) new='tcp flags syn / syn,ack'; [ -z "$CONTROL" ] || new=
nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp dport { ${a##*:}, ${b##*:} } $new reject with tcp reset" || exit 2
as bob receive $id --out got --timeout ${WAIT:-30}s >/dev/null 2>&1; (($? == 75)) || exit 2
get 9440/healthz; holding=$(alerts baton-record 944{0..4}) || exit 2
echo "nobody can receive; alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
