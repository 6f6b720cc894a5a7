#!/bin/bash
# docs/versions.md: what the sender has removed is deleted.
# Bob has write-protected only the top of the folder. Version 2 cuts a folder further down. Right: it is gone. CONTROL=1 protects nothing.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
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
