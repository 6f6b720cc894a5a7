#!/bin/bash
# On the record nodes' own gate. While one package of over five even shares is in a full network, no room is held for a second, and 30 later
# small offers pass it (C7). Right: it gets its turn.
# The Go test pins that, and so passes while the bug is there. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/core/admission -run '^TestRoomForManyEvenSharesIsHeldForOneAtATime$' -count 1 -v 2>&1)
grep -q 'the limit is not where the documents say' <<<"$said" && { echo "right: it no longer happens"; exit 0; }
grep -q -- '--- PASS: TestRoomForManyEvenSharesIsHeldForOneAtATime' <<<"$said" || { echo "$said"; exit 2; }
echo "FAULT: all 30 small offers have passed the large one"; exit 1
