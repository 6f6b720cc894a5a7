#!/bin/bash
# Promises (docs/scripting.md, Events): `blocked` comes after an outage of ten minutes, and a restart changes no event.
# A laptop's watch has no network for a second before it is stopped, and again for a second when it is next started, twelve minutes later (at 30 times the speed).
# Right: the hook hears of no outage, as when only the second blip happens (CONTROL=1).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
$B dev up --dir $N --relays 3 --time-scale 30 >/dev/null || exit 2
printf '#!/bin/sh\necho $BATON_EVENT >>taken\n' >hook; chmod +x hook; : >taken
watch="watch --from alice --out ingest --every 200ms --exec ./hook"
blip() { BATON_HOME=$N/users/bob timeout 2 unshare -n $B $watch 2>&1 | grep 'goes on' || exit 2; }
as bob $watch --once || exit 2
[ -n "$CONTROL" ] || blip
sleep 24; blip
as bob $watch --once || exit 2
grep -q blocked taken && { echo "two short blips are reported as an outage:" $(cat taken); exit 1; }
echo "no outage is reported"
