#!/bin/bash
# Promise: a killed command resumes, also after an upgrade, and a rerun makes no edit.
# Bob is revoked in version 1. Alice sends him the correction with --again, from the last release, stops it, upgrades and runs it again.
# Right: Bob gets it, as when both runs are of this build (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --format 2 --relays 4 --users alice,bob,carol,dave,dora
mkdir reel; head -c 1000000 /dev/urandom >reel/film
first=${BATON_9F0F77B:?}; [ -z "$CONTROL" ] || first=$B
v1=$(B=$first send reel --to bob,carol); [ -n "$v1" ] || exit 2
B=$first as alice revoke $v1 --to bob >/dev/null || exit 2
head -c 20000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to bob,carol --again)
B=$first interrupted "${second[@]}"
as alice sent --json 2>/dev/null | jq -se 'any(.state=="uploading")' >/dev/null || exit 2
v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
as bob receive $v2 --out got >/dev/null 2>&1 || { echo "the rerun has revoked Bob in spite of --again"; exit 1; }; echo "Bob has the correction"
