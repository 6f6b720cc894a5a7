#!/bin/bash
# In a home that did not receive the earlier version, the refusal points to `check` of the earlier version.
# Bob signed for version 1, moved to a new computer, and skipped version 2. He updates to version 3, and does what the hint says.
# Right: the advised check passes, and then the update does. CONTROL=1 skips no version.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
echo "correct horse battery staple" >pass; export BATON_PASSPHRASE_FILE=$W/pass; as bob key backup --out key.bak >log 2>&1 || fail backup
rnd 2500000 film/scene1.mov; rnd 2500000 film/scene2.mov
V=$(send film --to bob) && as bob receive $V --out out >/dev/null 2>&1 || fail version 1
as bob-new key restore key.bak >log 2>&1 || fail restore
for n in 2 $(control || echo 3); do rnd 260000$n film/scene2.mov; V=$(send film --replaces $V) || fail version $n; done
as bob-new receive $V --out out --overwrite >log 2>&1; cat log
advised=$(grep -oP 'baton check \K[0-9a-f]+' log | head -1); [ -n "$advised" ] || fail "no hint"
as bob-new check $advised out/film && as bob-new receive $V --out out --overwrite && { echo "the hint works"; exit 0; }
echo "FAULT: the hint names a version that Bob never had, and its command exits $?"; exit 1
