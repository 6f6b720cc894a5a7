#!/bin/bash
# After a kill, baton advises: "put it back and receive again".
# Bob has signed for version 2 elsewhere. His update of a second folder is killed, and the delivery ends. He renames that folder, receives, and follows the advice.
# Right: the folder is one version. CONTROL=1 has not signed.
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
rnd 3000 film/a/reel1; rnd 3000 film/z/reel2; rnd 10 film/same
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a film v1; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
control || as bob receive $V2 --out other >/dev/null 2>&1 || fail other
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 >/dev/null 2>&1; mv out/film out/renamed
as bob receive $V2 --out out --overwrite; mv -T out/renamed out/film || fail back
as bob receive $V2 --out out --overwrite; find out -type f
diff -rq film out/film || diff -rq v1 out/film || { echo "FAULT: the folder stays mixed"; exit 1; }
