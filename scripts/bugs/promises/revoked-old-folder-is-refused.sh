#!/usr/bin/env bash
# In the home that received it, an untouched folder of commit 9f0f77b updates with no extra step.
# Bob received version 1 with that commit. Alice sends version 2, and revokes him from version 1 only, so he can't get its key to prove the files.
# Right: the update works. CONTROL=1 revokes nobody.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 2500000 film/reel
V1=$(send film --to bob,carol) && B=$BATON_9F0F77B as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rnd 2600000 film/reel; V2=$(send film --replaces $V1) || fail version 2
control || as alice revoke $V1 --to bob >/dev/null 2>&1 || fail revoke
as bob receive $V2 --out out --overwrite 2>&1 | tail -4; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film out/film && { echo "the folder is updated"; exit 0; }
echo "FAULT: exit $rc for files that nobody has touched"; exit 1
