#!/bin/bash
# The operator copies the network's folder, invites Dana, and later puts the copy back by hand at the same path. `network invites` does not list her, though
# she has joined (O9; the manual: it asks the record nodes who has joined). Right: she is listed, as when the folder is left alone (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 3 >/dev/null || exit 2
own() { find n -mindepth 1 -maxdepth 1 ! -name 'relay-*' ! -name 'record-*' ! -name users; }
tar cf copy.tar $(own) || exit 2
$B network invite --dir n --user dana 2>/dev/null | BATON_HOME=$D/dana $B join - --timeout 30s >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || { rm -rf $(own) && tar xf copy.tar; } || exit 2
$B network invites --dir n --json > listed || exit 2
listed=$(jq -r .name listed | grep -cx dana); echo "$listed of 1 member is listed"; [ $listed = 1 ]
