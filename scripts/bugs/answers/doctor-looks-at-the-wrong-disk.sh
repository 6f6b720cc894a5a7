#!/bin/bash
# A relay offers 10 GB, and has its lots on a drive at `store/lots` with 3 MB free. `doctor` says "ok disk, ... GB free": it measures the disk of
# `store`. Right: it gives the lots' disk and warns, as with the drive on `store` itself (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 1 --capacity 1GB; stop relay-0
at=$R/store/lots; [ -z "$CONTROL" ] || at=$R/store
mkdir -p drive $at && mount -t tmpfs -o size=3m none drive && cp -a $at/. drive && mount --bind drive $at || exit 2
start relay-0; relay .reachable || exit 2; $B relay status --dir $R | grep ^Space
$B doctor --dir $R 2>&1 | grep ' disk ' | tee said; ! grep -q ^ok said
