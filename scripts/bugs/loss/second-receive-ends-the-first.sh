#!/bin/bash
# Plain use, true timers. Bob fetches a package slowly, and the term of --expires passes, so that his download holds off the release. He then runs
# another receive of it, which exits 0. The data is deleted at once, and the download that advanced exits 3 (C13; record.md: "That also holds ...
# for a signer who fetches the package again"). WAY=only (default): he had signed, and takes one file with --only. WAY=rerun: he had signed, and
# repeats his first command. WAY=two: he had not signed, and the other receive, to another disk, ends first.
# Right: the slow download ends with the files, as it does without the other receive (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2; WAY=${WAY:-only}
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
mkdir d; head -c 9000000 /dev/urandom > d/film; echo a > d/notes
id=$(as alice send d --to bob,carol --expires 10s --json 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; began=$SECONDS
[ $WAY = two ] || as bob receive $id --out first >/dev/null 2>&1 || exit 2
as bob receive $id --out slow --limit 300kB >said 2>&1 & slow=$!
sleep $((began + 15 - SECONDS)); kill -0 $slow || exit 2
if [ -z "$CONTROL" ]; then
	if [ $WAY = only ]; then as bob receive $id --out part --only notes; else as bob receive $id --out first; fi >/dev/null 2>&1 || exit 2
fi
wait $slow; rc=$?
echo "the slow download exits $rc after $((SECONDS - began)) s; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] && cmp d/film slow/d/film || exit 1
