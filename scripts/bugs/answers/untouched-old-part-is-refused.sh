#!/bin/bash
# In the home that received it, an untouched folder of commit 9f0f77b updates with no extra step.
# With that commit, Bob took only the sound of version 1. He upgrades baton, and asks for the sound of version 2.
# Right: he gets it. CONTROL=1 uses this program throughout. EDIT=rest: he had all of version 1 and took one folder of version 2, and now wants the rest.
# EDIT=revoke: he had all of version 1, and Alice has revoked him from it since she sent version 2.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
old(){ BATON_HOME=$W/net/users/$1 "$BATON_9F0F77B" "${@:2}" --timeout 60s; }
first=old; control && first=as
for d in picture sound titles; do rnd 2500000 film/$d/reel; done
only=(--only sound); [ -n "${EDIT:-}" ] && only=()
V1=$(send film --to bob,carol) && $first bob receive $V1 --out out "${only[@]}" >/dev/null 2>&1 || fail version 1
rnd 2600000 film/picture/reel; rnd 2600000 film/sound/reel; V2=$(send film --replaces $V1) || fail version 2
case ${EDIT:-} in
  rest) $first bob receive $V2 --out out --only picture --overwrite ;;
  revoke) as alice revoke $V1 --to bob ;;
esac >/dev/null 2>&1 || fail "$EDIT"
as bob receive $V2 --out out "${only[@]}" --overwrite 2>&1 | tail -8; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && cmp film/sound/reel out/film/sound/reel && { echo "the folder is updated"; exit 0; }
as bob check $V1 out/film; echo "FAULT: exit $rc for files that nobody has touched, and check of version 1 exits $?"; exit 1
