#!/bin/bash
# Alice sends with two patterns, reruns with one, and reruns with both again.
# Right: the correction inherits them. CONTROL=1 has no rerun with one.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 100 film/reel; rnd 100 film/private/fees
V1=$(send film --to bob --exclude private --exclude '*.tmp') || fail version 1
control || [ "$(send film --to bob --exclude private)" = $V1 ] || fail rerun
[ "$(send film --to bob --exclude private --exclude '*.tmp')" = $V1 ] || fail rerun
rnd 101 film/reel; as alice send film --replaces $V1 || exit 1
