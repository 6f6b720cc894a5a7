#!/bin/bash
# Promise (docs/scripting.md): the first start of `watch --sent` skips deliveries that are already delivered or ended, and each later start reports what happened in the meantime.
# Alice's watch is first started while her machine has no network. She sends a delivery after that, which expires unreceived.
# Right: the next start tells `expired`, as when the first start had a network (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
$B dev up --dir $N --relays 4 --time-scale 10 >/dev/null || exit 2
printf '#!/bin/sh\necho $BATON_EVENT >>taken\n' >hook; chmod +x hook; : >taken
offline="unshare -n"; [ -z "$CONTROL" ] || offline=
BATON_HOME=$N/users/alice timeout 3 $offline $B watch --sent --exec ./hook
echo 1 >reel; id=$(as alice send reel --to bob --expires 5s --json | jq -er 'select(.safe).delivery') || exit 2
expired() { [ "$(as alice status $id --json | jq -r .state)" = expired ]; }
for _ in $(seq 100); do expired && break; sleep 1; done; expired || exit 2
as alice watch --sent --once --exec ./hook; code=$?
grep -q expired taken && { echo "the hook hears of the expiry"; exit 0; }
echo "a delivery was sent and expired after the first start, yet the next start exits $code with $(wc -l <taken) events"; exit 1
