#!/bin/bash
# No faults. The operator restores the network's backup on a second machine, and there invites Dana again, whose first key is withdrawn. Back in the original folder,
# `network invites` does not list her, and `withdraw dana` exits 0 ("is withdrawn") while she goes on sending (O9, A9; the manual: both commands "ask the record nodes who has joined").
# Right: she is listed, and exit 0 ends her, as when the same commands run in the other folder (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
$B dev up --dir n --relays 3 >/dev/null || exit 2
$B network invite --dir n --user dana 2>/dev/null | as lost join - >/dev/null 2>&1 && $B network withdraw --dir n dana >/dev/null 2>&1 || exit 2
$B network backup --dir n --out backup >/dev/null && $B network restore --dir laptop --from backup >/dev/null 2>&1 || exit 2
signs=laptop; asks=n; [ -z "$CONTROL" ] || { signs=n; asks=laptop; }
$B network invite --dir $signs --user dana 2>/dev/null | as dana join - >/dev/null 2>&1 || exit 2
listed=$($B network invites --dir $asks --json | jq -r 'select(.withdrawn|not).name' | grep -cx dana)
$B network withdraw --dir $asks dana 2>&1 | grep -i invite; withdraw=${PIPESTATUS[0]}
echo a >f; as dana send f --to "$(as n/users/bob id --json | jq -r .id)" >/dev/null 2>&1; send=$?
echo "$listed of 1 member is listed; withdraw: exit $withdraw; dana's send afterwards: exit $send"
[ $listed = 1 ] && [ $withdraw$send != 00 ]
