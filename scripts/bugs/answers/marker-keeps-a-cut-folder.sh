#!/bin/bash
# docs/versions.md: what the sender has removed is deleted.
# Bob has write-protected only the top of the folder. Version 2 cuts a folder further down. Right: it is gone. CONTROL=1 protects nothing.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 3000 film/a/reel1; rnd 3000 film/a/scene/f; 
V1=$(send film --to bob) || fail
chmod 755 . net net/users; mkdir out; chown -R nobody out net/users/bob
bob(){ BATON_HOME=$W/net/users/bob setpriv --reuid nobody --regid nogroup --clear-groups "$B" "$@" --timeout 60s; }
bob receive $V1 --out out || fail version 1
rm -r film/a/scene; V2=$(send film --replaces $V1) || fail version 2
control || chmod a-w out/film
bob receive $V2 --out out --overwrite; echo "exit $?"
diff -r film out/film || { echo "FAULT: the cut folder stays"; exit 1; }
echo "the folder is version 2"
