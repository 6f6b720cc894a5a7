#!/bin/bash
# Promises (docs/scripting.md, Events): a run with another program does not use up a hook's events; a watch restarted with another DIR passes on the waiting events, or warns of them.
# The ingest service is stopped. Someone runs its watch once with --exec ./try. The service then starts on next week's folder.
# Right: ingest gets `received` for what came meanwhile, as when the run by hand has no hook (CONTROL=1), or a run warns.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
watch() { as bob watch --from alice --once --out "$@" >/dev/null 2>>err; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
for hook in ingest try; do printf '#!/bin/sh\necho "$BATON_EVENT ${BATON_PATH##*/}" >>$0.log\n' >$hook; chmod +x $hook; done
echo 1 >reel1; echo 2 >reel2; other="--exec ./try"; [ -z "$CONTROL" ] || other=
as alice send reel1 --to bob >/dev/null 2>&1 && watch week1 --exec ./ingest && grep -q 'received reel1' ingest.log || exit 2
as alice send reel2 --to bob >/dev/null 2>&1 && watch week1 $other && watch week2 --exec ./ingest || exit 2
grep -q 'received reel2' ingest.log && { echo "the hook has heard of both deliveries"; exit 0; }
grep 'warning.*events' err && { echo "the user is warned"; exit 0; }
echo "reel2 is signed for, the ingest hook never hears of it, and nothing warns"; exit 1
