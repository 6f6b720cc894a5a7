#!/bin/bash
# A correction inherits the patterns. Version 1 leaves out '*/audio/*.tmp'. Alice adds an episode whose audio has no .tmp file.
# Nothing has moved, and the pattern covers the new folder. Right: the send asks about just the new file, and works with the flags of its hint.
# CONTROL=1 has a .tmp file there.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd 100 show/ep1/audio/one.wav; rnd 100 show/ep1/audio/one.tmp
V1=$(send show --to bob --exclude '*/audio/*.tmp') || fail version 1
rnd 100 show/ep2/audio/two.wav; control && rnd 100 show/ep2/audio/two.tmp
as alice send show --replaces $V1 2>asked
[ $? = 2 ] && [ "$(grep '^  ' asked)" = "  show/ep2/audio/two.wav: is new" ] && grep -qF 'add --exclude "*/audio/*.tmp";' asked || { cat asked; echo "FAULT: the send does not ask about just the new file"; exit 1; }
V2=$(send show --replaces $V1 --exclude '*/audio/*.tmp') || { cat send.log; echo "FAULT: a new episode is refused, though the patterns were given"; exit 1; }
as bob show $V2 >files; grep -q two.wav files && ! grep -F .tmp files || { echo "FAULT: the correction has other files"; exit 1; }
echo "the correction is sent"
