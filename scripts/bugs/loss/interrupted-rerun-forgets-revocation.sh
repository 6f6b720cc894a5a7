#!/bin/bash
# Alice hands a film off to Bob and Carol, and revokes Bob. The same send then runs while a scratch file lies in the folder; it warns that Bob gets
# "another package", and she stops it with Ctrl-C and deletes the scratch file. The next run, of the very files from which Bob was revoked, makes a second
# delivery beside the sound one, exits 0 with no word of Bob, and he receives them.
# Promises: S10 (if a revoked one "would get a new delivery of the same size, it exits 1 unless you add --again") and S8.
# Right: Bob gets nothing without --again. CONTROL=1 leaves out the interrupted run.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || setup "dev up"
mkdir film; head -c 3000000 /dev/urandom > film/master.mov
D=$(as alice send film --to bob,carol --timeout 60s --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || setup send
as alice revoke "$D" --to bob --timeout 30s >/dev/null || setup revoke
if [ -z "${CONTROL:-}" ]; then
  echo scratch > film/render.tmp
  BATON_HOME=$W/net/users/alice timeout -s INT 3 "$B" send film --to bob,carol --limit 100kB >/dev/null 2>err; [ $? = 124 ] || setup "not interrupted"
  grep warning err; rm film/render.tmp
fi
echo "the same files again:"; E=$(as alice send film --to bob,carol --timeout 60s --json 2>err | jq -r .delivery); grep '^baton:' err
[ -n "$E" ] || grep -q revoked err || setup rerun
[ -n "$E" ] && as bob receive "$E" --out got --timeout 30s >/dev/null 2>&1 && cmp -s got/film/master.mov film/master.mov || { echo "right: Bob gets nothing"; exit 0; }
as alice sent --json | jq -c '{delivery: .delivery[:12], state, bytes}'
echo "FAULT: Bob has the files from which he was revoked, with no --again and no warning"; exit 1
