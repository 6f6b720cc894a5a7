#!/bin/bash
# Promise: a killed command resumes, also after an upgrade, and a rerun makes no edit.
# Bob is revoked in version 1. Alice sends him the correction with --again, from the last release, stops it, upgrades and runs it again.
# Right: Bob gets it, as when both runs are of this build (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir reel; head -c 1000000 /dev/urandom >reel/film
first=${BATON_9F0F77B:?}; [ -z "$CONTROL" ] || first=$B
v1=$(B=$first send reel --to bob,carol); [ -n "$v1" ] || exit 2
B=$first as alice revoke $v1 --to bob >/dev/null || exit 2
head -c 20000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to bob,carol --again)
BATON_HOME=$N/users/alice timeout -s INT 4 $first send "${second[@]}" --limit 8Mbit >/dev/null 2>&1
as alice sent --json 2>/dev/null | jq -se 'any(.state=="uploading")' >/dev/null || exit 2
v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
as bob receive $v2 --out got >/dev/null 2>&1 || { echo "the rerun has revoked Bob in spite of --again"; exit 1; }; echo "Bob has the correction"
