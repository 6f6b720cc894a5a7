#!/bin/bash
# No faults. North has a link with a passphrase and a time limit. Alice revokes North in version 1, adds it to version 2, and follows the hint of `add`.
# Right: the link that she gets still needs a passphrase, or she is told of the flags. CONTROL=1 leaves the time limit out, so that `add` succeeds at once.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
limit=(--link-expires 1d); control && limit=()
rnd 100000 film/a; V1=$(send film --to bob --to-link North --link-passphrase "${limit[@]}") || fail version 1
rnd 100000 film/a; V2=$(send film --replaces $V1) || fail version 2
as alice revoke $V1 --to North >/dev/null || fail revoke
as alice add $V2 --to-link North >added 2>said || { as alice revoke $V2 --to North >/dev/null && as alice add $V2 --to-link North >added; } 2>>said || fail "add: $(cat said)"
cat said; grep -q -e --link-passphrase said && { echo "Alice is told of the flag"; exit 0; }
grep -o 'baton-link-[^ ]*' added >link || fail "no link"
as carol receive link --out got >/dev/null 2>refused || { grep -qi passphrase refused || fail "$(cat refused)"; echo "the link needs its passphrase"; exit 0; }
echo "FAULT: after the advised steps, North's link opens with no passphrase, and nothing has said so"; exit 1
