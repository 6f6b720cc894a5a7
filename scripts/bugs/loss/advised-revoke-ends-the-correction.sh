#!/bin/bash
# No faults. docs/versions.md: `add` refuses a revoked house whose link has a running time limit. "Revoke that link first, and `add` makes a new one."
# A package has --keep 0. Bob has signed for version 2, and only North waits. Alice revokes North in version 1, wants it back, and follows the hint of `add`.
# Right: North gets version 2, as with a link that has no time limit (CONTROL=1).
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --time-scale 60 --users alice,bob,carol
limit=(--link-expires 1d); control && limit=()
rnd 100000 film/a; V1=$(send film --to bob --to-link North --keep 0 "${limit[@]}") || fail version 1
rnd 100000 film/a; V2=$(send film --replaces $V1) && as bob receive $V2 --out out >/dev/null 2>&1 || fail version 2
sleep 50 # until the hold of his download has passed
as alice revoke $V1 --to North >/dev/null || fail revoke
if ! as alice add $V2 --to-link North >link 2>said; then
  cat said; grep -q 'revoke it in delivery' said || { echo "no such advice is given"; exit 0; }
  as alice revoke $V2 --to North >/dev/null || { echo "the revocation is refused"; exit 0; }
  sleep 3; as alice add $V2 --to-link North >link || { echo "FAULT: the advised revocation has ended version 2, and North can never get it"; exit 1; }
fi
as carol receive link --out got >/dev/null || fail receive; echo "North has version 2"
