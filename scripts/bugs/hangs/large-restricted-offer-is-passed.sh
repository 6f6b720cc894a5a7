#!/bin/bash
# On the record nodes' own gate. An offer needs over half of the space of the volunteers that it allows. Later offers for any relay keep the network
# half full, and pass it for ever (C7). Right: it gets its turn.
# The Go test pins that, and so passes while the bug is there. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/core/admission -run '^TestARestrictedOfferOfMostOfItsRelaysIsPassed$' -count 1 -v 2>&1)
grep -q 'the limit is not where the documents say' <<<"$said" && { echo "right: it no longer happens"; exit 0; }
grep -q -- '--- PASS: TestARestrictedOfferOfMostOfItsRelaysIsPassed' <<<"$said" || { echo "$said"; exit 2; }
echo "FAULT: it still waits after all earlier deliveries have ended"; exit 1
