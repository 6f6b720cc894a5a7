#!/bin/bash
# docs/versions.md: an untouched folder updates; where the home lacks the checksums, the refusal points to `baton check` of the earlier version.
# Bob's home is on a disk with just enough room for `receive` to exit 0, with no warning. He makes room, and later updates the untouched folder.
# Right: it updates, or the refusal advises `check`, which does cure it. Needs root, for a tmpfs. CONTROL=1 leaves room.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 3
rnd 5000000 film/a.mov; rnd 100 film/notes; V1=$(send film --to bob) || fail version 1
mkdir disk; mount -t tmpfs -o size=1M none disk || fail disk
mv net/users/bob fresh; ln -s $W/disk/home net/users/bob
for pages in $(seq 0 30); do
  rm -rf disk/* in; cp -a fresh disk/home; rnd $((pages * 4096)) disk/gap
  control || cat /dev/zero >disk/fill 2>/dev/null; rm disk/gap
  as bob receive $V1 --out in >log 2>&1 && break
done
diff -r film in/film || fail receive; cat log; rm -f disk/fill
echo fix >>film/a.mov; V2=$(send film --replaces $V1) || fail version 2
as bob receive $V2 --out in --overwrite 2>said && { echo "the folder updates"; exit 0; }
cat said; grep -q 'baton check' said && exit 0
as bob check $V1 in/film >/dev/null 2>&1 && as bob receive $V2 --out in --overwrite >/dev/null 2>&1 || fail "check does not cure it"
echo "FAULT: an untouched file is refused as maybe the user's own, and the check that cures it is not advised"; exit 1
