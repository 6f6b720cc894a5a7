#!/bin/bash
# On real record nodes in one process, and beyond f faulty nodes in one epoch (K5). A liar passes on what the stolen keys of two retired nodes have
# stamped, and a receipt's time moves before the handoff. Right: it stays.
# The Go test pins that, and so passes while the bug is there. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/role/recordnode -run '^TestALiarAndRetiredKeysStillMoveATime$' -count 1 -v 2>&1)
grep -q 'the limit is not where the documents say' <<<"$said" && { echo "right: it no longer happens"; exit 0; }
grep -q -- '--- PASS: TestALiarAndRetiredKeysStillMoveATime' <<<"$said" || { echo "$said"; exit 2; }
echo "FAULT: the receipt is dated before the handoff"; exit 1
