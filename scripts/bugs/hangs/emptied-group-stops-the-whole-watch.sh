#!/usr/bin/env bash
# Promise (U10; scripting.md): a watch receives every delivery from the senders in --from, and "changes to contacts and groups need no restart".
# Bob watches --from @clients,carol. A job ends, and he takes its client, the group's last, out. Carol then sends.
# Expected: her delivery arrives. With CONTROL=1 the group has another member.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol,dora
as bob group add clients alice $(control && echo dora) >/dev/null || fail group
BATON_HOME=$N/users/bob "$B" watch --from @clients,carol --out in --every 1s >watch.log 2>&1 &
await 'grep -q ^Watching watch.log'
as bob group remove clients alice || fail remove
rnd 3000 Reel/a; TIMEOUT=60s as carol send Reel --to bob >/dev/null 2>&1 || fail send
within 40 'grep -q "received:" watch.log' && { echo "right: it arrived"; exit 0; }
cat watch.log; grep -q 'there is no group' watch.log || fail "another cause"
echo "the watch receives from nobody, though carol is named in --from"; exit 1
