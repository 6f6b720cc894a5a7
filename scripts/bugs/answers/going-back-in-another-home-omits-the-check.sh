#!/bin/bash
# In another home, the refusal of an update points to `baton check`.
# Bob has signed for version 2, and goes back to version 1 from his second home. Right: it works, or the refusal names the check that cures it.
# CONTROL=1 uses the home that received it.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
cp -a net/users/bob net/users/second; who=second; control && who=bob
rnd 100 film/a; V1=$(send film --to bob,carol) && rnd 110 film/a && V2=$(send film --replaces $V1) && as bob receive $V2 --out in >/dev/null || fail versions
if as $who receive $V1 --out in --overwrite 2>said || grep -q 'baton check' said; then echo "there is a way on"; exit 0; fi
cat said; as $who check $V2 in/film && as $who receive $V1 --out in --overwrite >/dev/null || fail "the check does not cure it"
echo "FAULT: an untouched file \"may be your own\", and the hint omits the check that cures it"; exit 1
