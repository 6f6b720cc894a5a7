#!/bin/bash
# Limit: 9f0f77b did not store whether it revoked a team of one or its member. Alice revokes Sound=bob by its name with that release, and upgrades.
# Right: adding Sound=bob,carol warns that Bob stays out, and says what to do. After that step he receives. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
must() { as "$@" --json 2>err || { cat err >&2; echo "setup failed: $*" >&2; exit 2; }; }
up --format 2 --relays 3 --users alice,bob,carol,dora
OLD=${BATON_9F0F77B:?}
echo one >film; id=$(B=$OLD must alice send film --to-any Sound=bob | jq -r '.delivery // empty' | grep .) || exit 2
B=$OLD must alice revoke $id --to Sound >/dev/null
must alice add $id --to-any Sound=bob,carol >/dev/null
grep 'add the team with only that member' err || { echo "the add does not say that Bob stays out"; exit 1; }
must alice add $id --to-any Sound=bob >/dev/null
as bob receive $id --out got || { echo "the advice does not bring Bob back"; exit 1; }
