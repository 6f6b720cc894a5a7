#!/usr/bin/env bash
# In the home that received it, an untouched folder of commit 9f0f77b updates with no extra step.
# Bob received version 1 with that commit. Alice sends version 2, and revokes him from version 1 only, so he can't get its key to prove the files.
# Right: the update works. CONTROL=1 revokes nobody.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
rnd 2500000 film/reel
V1=$(send film --to bob,carol) && B=$BATON_9F0F77B as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rnd 2600000 film/reel; V2=$(send film --replaces $V1) || fail version 2
control || as alice revoke $V1 --to bob >/dev/null 2>&1 || fail revoke
as bob receive $V2 --out out --overwrite 2>&1 | tail -4; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film out/film && { echo "the folder is updated"; exit 0; }
echo "FAULT: exit $rc for files that nobody has touched"; exit 1
