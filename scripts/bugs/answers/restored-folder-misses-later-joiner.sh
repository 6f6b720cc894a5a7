#!/bin/bash
# The operator's folder is lost and restored. Two invites were signed after the backup, and are used only after the restore. `network invites` never lists
# those members. One is Dana's second key, her first being withdrawn: `withdraw dana` exits 0, and she goes on sending (O9, A9; the manual: both
# commands "are right in a restored folder"). Right: both are listed, and exit 0 ends her, as when they join before the restore (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$D/$1 $B "${@:2}" --timeout 30s; }
joins() { as dana join dana.invite >/dev/null 2>&1 && as eli join eli.invite >/dev/null 2>&1 || exit 2; }
$B dev up --dir n --relays 3 >/dev/null || exit 2
$B network invite --dir n --user dana 2>/dev/null | as lost join - >/dev/null 2>&1 && $B network withdraw --dir n dana >/dev/null 2>&1 || exit 2
$B network backup --dir n --out backup >/dev/null || exit 2
for who in dana eli; do $B network invite --dir n --user $who >$who.invite 2>/dev/null || exit 2; done
[ -z "$CONTROL" ] || joins
$B network restore --dir restored --from backup >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || joins
listed=$($B network invites --dir restored --json | jq -r 'select(.withdrawn|not).name' | grep -cx 'dana\|eli')
$B network withdraw --dir restored dana 2>&1 | grep -i 'invite'; withdraw=${PIPESTATUS[0]}
echo a >f; as dana send f --to "$(as eli id --json | jq -r .id)" >/dev/null 2>&1; send=$?
echo "$listed of 2 members are listed; withdraw: exit $withdraw; dana's send afterwards: exit $send"
[ $listed = 2 ] && [ $withdraw$send != 00 ]
