#!/bin/bash
# No faults. Promises: a correction is never more open; the inherited patterns "follow the earlier folder if it has another name now".
# Version 1 is `reel notes.txt --name Pack --exclude reel/private`. Alice renames reel to reel-v2, and sends the correction.
# Right: the private folder stays out, as when reel is the only path (CONTROL=1); or the send is refused. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
mkdir -p reel/private; head -c 1000000 /dev/urandom >reel/film; echo salaries >reel/private/pay; echo notes >notes.txt
more=(notes.txt --name Pack); [ -z "$CONTROL" ] || more=()
v1=$(send reel "${more[@]}" --to bob --exclude reel/private); [ -n "$v1" ] || exit 2
as bob show $v1 | grep -q pay && exit 2
mv reel reel-v2; v2=$(send reel-v2 "${more[@]}" --replaces $v1)
[ -n "$v2" ] || { grep -q private said || exit 2; echo "the correction is refused"; exit 0; }
as bob receive $v2 --out got >/dev/null 2>&1 || exit 2
[ -z "$(find got -name pay)" ] || { echo "Bob has the file that version 1 left out"; exit 1; }; echo "the file stays out"
