#!/bin/bash
# Promise (docs/scripting.md, Events): a run with another program does not use up a hook's events.
# The ingest service (watch --exec ./ingest) ran with the last release, and is stopped for the upgrade. Someone tries the new program once with --exec ./try, and starts the service again.
# Right: ingest gets `received` for what came meanwhile, as when the service had run with this program (CONTROL=1).
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
old=${BATON_9F0F77B:?}; [ -z "$CONTROL" ] || old=$B
watch() { as bob watch --from alice --out in --once --exec "$1" >/dev/null; }
up --format 2 --relays 4
for hook in ingest try; do printf '#!/bin/sh\necho "$BATON_EVENT ${BATON_PATH##*/}" >>$0.log\n' >$hook; chmod +x $hook; done
echo 1 >reel1; echo 2 >reel2
as alice send reel1 --to bob >/dev/null 2>&1 && B=$old watch ./ingest && grep -q 'received reel1' ingest.log || exit 2
as alice send reel2 --to bob >/dev/null 2>&1 && watch ./try && watch ./ingest || exit 2
grep -q 'received reel2' ingest.log && { echo "the hook has heard of both deliveries"; exit 0; }
echo "reel2 is signed for, and the ingest hook never hears of it"; exit 1
