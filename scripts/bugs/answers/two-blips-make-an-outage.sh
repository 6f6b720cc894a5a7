#!/bin/bash
# Promises (docs/scripting.md, Events): `blocked` comes after an outage of ten minutes, and a restart changes no event.
# A laptop's watch has no network for a second before it is stopped, and again for a second when it is next started, twelve minutes later (at 30 times the speed).
# Right: the hook hears of no outage, as when only the second blip happens (CONTROL=1).
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
up --relays 3 --time-scale 30
printf '#!/bin/sh\necho $BATON_EVENT >>taken\n' >hook; chmod +x hook; : >taken
watch="watch --from alice --out ingest --every 200ms --exec ./hook"
blip() { : >said; BATON_HOME=$N/users/bob unshare -n $B $watch >said 2>&1 & await "grep 'goes on' said"; sleep 1; kill $!; wait $!; }
as bob $watch --once || exit 2
[ -n "$CONTROL" ] || blip
sleep 24; blip
as bob $watch --once || exit 2
grep -q blocked taken && { echo "two short blips are reported as an outage:" $(cat taken); exit 1; }
echo "no outage is reported"
