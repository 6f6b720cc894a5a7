#!/bin/bash
# Plain use, true timers. Bob has signed, and fetches the package again, slowly, past --expires. With the same key in another home he takes one file,
# and that receive says that nobody fetches any more. The data is deleted under the slow download, which exits 3 (C13).
# Right: it ends with the files, as it does alone (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
mkdir d; head -c 9000000 /dev/urandom > d/film; echo a > d/notes
id=$(as alice send d --to bob,carol --expires 10s --json 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; began=$SECONDS
as bob receive $id --out first >/dev/null 2>&1 || exit 2
as bob receive $id --out slow --limit 300kB >said 2>&1 & slow=$!
sleep $((began + 15 - SECONDS)); kill -0 $slow || exit 2
cp -a $N/users/bob $N/users/laptop
if [ -z "$CONTROL" ]; then
	as laptop receive $id --out part --only notes >/dev/null 2>&1 || exit 2
fi
wait $slow; rc=$?
echo "the slow download exits $rc after $((SECONDS - began)) s; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] && cmp d/film slow/d/film || exit 1
