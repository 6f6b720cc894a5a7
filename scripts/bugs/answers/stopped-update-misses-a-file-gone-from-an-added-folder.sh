#!/bin/bash
# docs/versions.md: after a kill, if you have removed a file that was already updated, the update is taken back. An update ends wholly old or wholly new.
# Version 2 adds a folder. The update is killed, Alice cancels, and Bob moves one file out of the added folder. He runs the command again.
# Right: the folder is one version, or baton does not say that all files are in place. CONTROL=1 adds the files to a folder that version 1 has.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
killed(){ BATON_HOME=$W/net/users/bob strace -f -o trace -P "$PWD/$1" -e trace=renameat,renameat2 -e inject=renameat,renameat2:signal=KILL \
  "$B" receive "${@:2}" --timeout 60s >killed.log 2>&1; [ $? = 137 ] || fail "no kill: $(tail -3 killed.log)"; }
rnd 3000 film/a/reel1; rnd 3000 film/z/reel2; control && mkdir film/new
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1; rnd 1000 film/new/n1; rnd 1000 film/new/n2; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 >/dev/null 2>&1 && mv out/film/new/n1 . || fail "cancel and move"
as bob receive $V2 --out out --overwrite 2>&1 | tee said
diff -rq v1 out/film || diff -rq film out/film || ! grep -q 'now all in place' said || { echo "FAULT: baton says that the files are now all in place, but new/n1 is gone, and version 1 is no longer there either"; exit 1; }
echo "the folder is one version"
