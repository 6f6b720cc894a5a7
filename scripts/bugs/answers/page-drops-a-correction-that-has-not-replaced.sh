#!/bin/bash
# Promises: the page's transfers can be resumed after a restart; the earlier version is marked as replaced, and its recipients are warned.
# `baton ui` is killed just after a correction's handoff is on record (a slow line widens that moment). Alice starts it again, and opens Sent.
# Right: version 1 is marked as replaced, at least after Resume, as when she has not opened Sent first (CONTROL=1). Needs jq, curl and python3.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3
echo 1 >film; v1=$(send alice film --to bob) || exit 2
echo 22 >film; proxy "" .15; HTTPS_PROXY=$via page alice
api send '{"places":[{"text":"'$W/film'"}],"earlier":"'$v1'","to":{"people":["bob"]},"keep":86400}' >/dev/null; v2=$(row .delivery | jq -r '.delivery // empty' | grep .) || exit 2
until as alice status $v2 --json 2>/dev/null | grep -q handed_off; do ((SECONDS < 120)) || exit 2; sleep .05; done
kill -9 $ui; wait $ui 2>/dev/null
replaced() { as bob status $v1 --json | jq '.replaced_by // empty' | grep -q .; }
replaced && { echo "the kill came too late"; exit 2; }
page alice; row '.state == "stopped"' >/dev/null || exit 2
[ -n "$CONTROL" ] || api deliveries/$v2/verdict | jq ".custody == \"safe\"" | grep -qx true || exit 2
api transfers/1/resume {} | grep error || row '.state == "done"' >/dev/null || exit 2
replaced && { echo "version 1 is marked as replaced"; exit 0; }
echo "the page has dropped the stopped row ($(api transfers | jq '.transfers | length') left), and version 1 is never marked as replaced"; exit 1
