#!/bin/bash
# No faults. Promise (docs/versions.md, docs/reference.md): a correction from the same home inherits the patterns, and a rerun never edits the earlier delivery.
# After a handoff a private file appears in the folder. Alice repeats the send with one more --exclude, which reports the same delivery. Later she corrects that.
# Right: the correction inherits patterns, as when the first run had both (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
mkdir reel; echo 1 >reel/film; echo x >reel/a.tmp; v1=$(send alice reel --to bob --exclude '*.tmp' ${CONTROL:+--exclude private}) || exit 2
echo x >reel/private; [ "$(send alice reel --to bob --exclude '*.tmp' --exclude private)" = $v1 ] || exit 2
echo 2 >reel/new; v2=$(send alice reel --replaces $v1) || { grep 'not kept' said && exit 1; exit 2; }
as bob show $v2 | grep -E 'private|a.tmp' && exit 1
echo "the correction inherits the patterns"
