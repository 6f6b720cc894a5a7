#!/bin/bash
# On real record nodes in one process. One node learns of a receipt before the claim to its link, and the nodes are then replaced. A stamp that a lying
# node has held back moves the link's time once, to that of the next read. Right: no later read shows a later time.
# The Go test pins that, and so passes while the bug is there. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/role/recordnode -run '^TestALiarStillMovesAClaimOnceTheNodesAreReplaced$' -count 1 -v 2>&1)
grep -q 'the limit is not where the documents say' <<<"$said" && { echo "right: it no longer happens"; exit 0; }
grep -q -- '--- PASS: TestALiarStillMovesAClaimOnceTheNodesAreReplaced' <<<"$said" || { echo "$said"; exit 2; }
echo "FAULT: the link has a later time than before"; exit 1
