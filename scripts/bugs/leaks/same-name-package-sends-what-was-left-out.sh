#!/bin/bash
# No faults. Promise (docs/versions.md): the inherited patterns follow the earlier folder if it has become a part of the package.
# Version 1 is `reel --exclude private/pay`. The correction adds a second path, and keeps the package's name with `--name reel`.
# Right: the file stays out, as with another name (CONTROL=1); or the send is refused. PATTERN gives another pattern. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir -p reel/private; head -c 1000000 /dev/urandom >reel/film; echo salaries >reel/private/pay; echo notes >notes.txt
v1=$(send reel --to bob --exclude "${PATTERN:-private/pay}"); [ -n "$v1" ] || exit 2
as bob show $v1 | grep -q pay && exit 2
v2=$(send reel notes.txt --name reel${CONTROL:+2} --replaces $v1)
[ -n "$v2" ] || { grep -q private said || exit 2; echo "the correction is refused"; exit 0; }
as bob receive $v2 --out got >/dev/null 2>&1 || exit 2
[ -z "$(find got -name pay)" ] || { echo "Bob has the file that version 1 left out"; exit 1; }; echo "the file stays out"
