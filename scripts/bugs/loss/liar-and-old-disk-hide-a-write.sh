#!/bin/bash
# In the model of a change of epoch, with the product's rules, and beyond the f faulty nodes that the network is built for (K5). Two of five record nodes
# are out of reach, one lies and one is on an old disk. The next epoch lacks a write, or breaks a promise. Right: it has all that was confirmed.
# The Go test pins that, and so passes while the bug is there. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/core/epoch -run '^TestModelFindsTheLimit$' -count 1 -v 2>&1)
grep -q 'the limit is not where the documents say' <<<"$said" && { echo "right: it no longer happens"; exit 0; }
grep -q -- '--- PASS: TestModelFindsTheLimit' <<<"$said" || { echo "$said"; exit 2; }
echo "FAULT: the model finds a lost write and a broken promise"; exit 1
