#!/bin/bash
# The release da7122e moved a folder with a file of the user into the hidden folder of an interrupted `--only` merge (A3). The fix refuses to go on with such a hidden
# folder, but a receive of the whole package deletes the hidden folders of all parts without that look. The file is gone for good, with exit 0 and no word (V5: other files stay).
# Right: the file still exists. CONTROL=1 runs the part again instead of the whole, which names the file and keeps it.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --format 2 --relays 4 --users alice,bob,carol
OLD=${BATON_DA7122E:?}; old(){ BATON_HOME=$W/net/users/bob "$OLD" "$@" --timeout 60s; }
mkdir -p film/reel{1,2,3}; for r in film/*; do head -c 1000000 /dev/urandom | split -b 10000 -d - $r/frame; done
send film --to bob
for try in 1 2 3 4 5; do
  rm -rf out; old receive $D --out out --only reel1 >/dev/null 2>&1 || fail "the first part"
  BATON_HOME=$W/net/users/bob $(slow_renames 500ms) "$OLD" receive $D --out out --only reel2 >/dev/null 2>&1 & P=$!
  while [ ! -d out/film/reel2 ] && kill -0 $P 2>/dev/null; do sleep .01; done
  kill -9 $P; wait $P 2>/dev/null; P=
  compgen -G 'out/.baton-*/sealed' >/dev/null && break; [ $try = 5 ] && fail "the moment was missed"
done
echo "a day of grading" > out/film/reel2/reel2.cube; echo "to do" > out/film/notes
old receive $D --out out --only reel2 2>&1 | tail -2
case $(find out -name reel2.cube) in out/.baton-*) find out -name reel2.cube;; *) fail "the release did not hide the file";; esac
echo "== after the upgrade"
as bob receive $D --out out --add-beside ${CONTROL:+--only reel2} --timeout 60s; rc=$?
[ -n "$(find out -name reel2.cube)" ] && { echo "exit $rc, and the user's file is at $(find out -name reel2.cube)"; exit 0; }
echo "FAULT: exit $rc, and the user's file is deleted for good"; exit 1
