#!/bin/bash
# other-home-ends-a-second-download, where the second home is on a clone of the machine: the same host name, the same path, and times kept (here a bind mount in a
# namespace of its own). Both homes get the same mark, and the data is deleted under the slow download (C13). Right: it ends with the files, as when the
# copy has another path (CONTROL=1). Needs jq and root.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
mkdir d; head -c 9000000 /dev/urandom > d/film; echo a > d/notes
id=$(as alice send d --to bob,carol --expires 10s --json 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; began=$SECONDS
as bob receive $id --out slow --limit 300kB >said 2>&1 & slow=$!
sleep $((began + 15 - SECONDS)); kill -0 $slow || exit 2
cp -a $N/users/bob $N/users/clone
if [ -z "$CONTROL" ]; then
	unshare -m sh -c "mount --bind $N/users/clone $N/users/bob && BATON_HOME=$N/users/bob $B receive $id --out quick --timeout 60s" >/dev/null 2>&1 || exit 2
else as clone receive $id --out quick >/dev/null 2>&1 || exit 2; fi
wait $slow; rc=$?
echo "the slow download exits $rc after $((SECONDS - began)) s; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] && cmp d/film slow/d/film || exit 1
