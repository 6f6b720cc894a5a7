#!/bin/bash
# docs/versions.md: a removed file is deleted from a copy that missed a version, if the copy is on ext4, XFS, Btrfs or F2FS and was made before that version was sent.
# Version 2 only cuts a scene. Bob updates his earlier copy to version 3, one file first and then the rest. Right: the scene is gone. CONTROL=1 takes no part first.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
df -T . | grep -qE 'ext4|xfs|btrfs|f2fs' || fail "file system"
rnd 3000 film/reel/a; rnd 3000 film/reel/scene; rnd 30 film/notes
V1=$(send film --to bob) && as bob receive $V1 --out in >/dev/null || fail version 1
sleep 2; mkdir copy; cp -a in/film copy; sleep 2
rm film/reel/scene; V2=$(send film --replaces $V1) && as bob receive $V2 --out in --overwrite >/dev/null || fail version 2
rnd 3100 film/reel/a; rnd 31 film/notes; V3=$(send film --replaces $V2) || fail version 3
control || as bob receive $V3 --out copy --overwrite --only reel/a >/dev/null || fail part
as bob receive $V3 --out copy --overwrite || fail update
diff -rq film copy/film || { echo "FAULT: the cut scene stays, though only baton has touched the copy"; exit 1; }
echo "the copy is version 3"
