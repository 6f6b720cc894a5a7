#!/bin/bash
# `relay init --store` names a drive that is mounted read-only, and fails. With the drive mended, the same command said that the folder "already holds a node",
# which could not run. Right: it succeeds, as with CONTROL=1 (no first try).
. "${BUGS:?}/prelude.sh"
$B dev up --dir n --relays 1 >/dev/null && $B network invite --dir n --relay ana >invite 2>/dev/null && $B dev down --dir n >/dev/null || exit 2
init() { $B relay init invite --dir relay --store drive --capacity 1GB --uplink 1Gbit; }
mkdir drive && mount -t tmpfs -o ro none drive || exit 2
[ -n "$CONTROL" ] || ! init || exit 2
mount -o remount,rw drive || exit 2
init || exit 1
