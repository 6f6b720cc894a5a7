#!/bin/bash
# On a drive that lists names otherwise than they were given (NTFS with ignore_case lists them in lower case; a share may compose accents), a plain
# receive takes entries of the package for strays and deletes them. With an empty folder it then exits 0 and signs for a package that lacks it (BR3, V1, V3).
# With a file it downloads everything and exits 5 (V4). Right: the whole package, or exit 5 before the download. Needs ntfs-3g. CONTROL=1 leaves ignore_case out.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays 4 --users alice,bob,carol
truncate -s 100M img; mkdir drive; mkntfs -FQ img >/dev/null 2>&1 && lowntfs-3g $([ -n "${CONTROL:-}" ] || echo -o ignore_case) img drive || fail "no ntfs-3g"
mkdir -p project/{Renders/v1,src} reel; echo scene > project/src/scene.txt; head -c 20000000 /dev/urandom > reel/A001.MOV; seen=
send project --to bob; as bob receive $D --out drive/in --timeout 60s; rc=$?
[ $rc = 0 ] && [ ! -d drive/in/project/Renders/v1 ] && seen="exit 0 and the delivery is $(as alice status $D --json | jq -r .standing), but Renders/ is deleted. "
send reel --to bob; as bob receive $D --out drive/in --timeout 60s 2> err; rc=$?; cat err
[ $rc != 0 ] && grep -q 'another program' err && seen+="A001.MOV: exit $rc after the download."
[ -z "$seen" ] && { echo "each was whole, or refused at the start"; exit 0; }; echo "FAULT: $seen"; exit 1
