#!/bin/bash
# docs/versions.md: an untouched folder updates; where the home lacks the checksums, the refusal points to `baton check` of the earlier version.
# Bob's home is on a disk with just enough room for `receive` to exit 0, with no warning. He makes room, and later updates the untouched folder.
# Right: it updates, or the refusal advises `check`, which does cure it. Needs root, for a tmpfs. CONTROL=1 leaves room.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; umount -l "$W/disk"; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || fail network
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
