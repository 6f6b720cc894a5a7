#!/bin/bash
# docs/versions.md: an update replaces only files that have an earlier version's bytes.
# With commit 9f0f77b, Bob's receive into out is killed. He takes the sound elsewhere, tags it (size and time stay), moves it into out,
# and receives the titles there. He upgrades, and updates. Right: the tagged file is refused. CONTROL=1 has no killed receive.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
killed(){ BATON_HOME=$W/net/users/bob strace -f -o trace -P "$PWD/$1" -e trace=renameat,renameat2 -e inject=renameat,renameat2:signal=KILL \
  "$B" receive "${@:2}" --timeout 60s >killed.log 2>&1; [ $? = 137 ] || fail "no kill: $(tail -3 killed.log)"; }
for d in picture sound titles; do rnd 5000000 film/$d/reel; done
V1=$(send film --to bob) && mkdir out || fail version 1
control || B=$BATON_9F0F77B killed out $V1 --out out --only titles
B=$BATON_9F0F77B as bob receive $V1 --out desk --only sound >/dev/null 2>&1 || fail sound
printf MYTAG | dd of=desk/film/sound/reel bs=1 seek=2500000 conv=notrunc status=none; touch -r film/sound/reel desk/film/sound/reel
mv desk/film out; sleep 1
B=$BATON_9F0F77B as bob receive $V1 --out out --only titles || fail titles
rnd 5100000 film/sound/reel; V2=$(send film --replaces $V1) || fail version 2
as bob receive $V2 --out out --overwrite; echo "exit $?"
grep -rq MYTAG out || { echo "FAULT: Bob's tagged file is replaced"; exit 1; }
echo "the tagged file stays"
