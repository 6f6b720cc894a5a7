#!/bin/bash
# Promise (docs/reference.md): a restored home refuses someone who is revoked "until one --again for that person settles it".
# The home lacks its journals, as after a restore. The send with --again is stopped once, and the same command finishes it.
# Right: a later send to Bob needs no flag, as when that send was not stopped (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
begin() { # starts a slow send as $pid, whose delivery is $new
  : >log; BATON_HOME=$N/users/alice $B send "$@" --limit 400kB --timeout 90s >sent 2>log & pid=$!
  until grep -q ^uploading log; do kill -0 $pid || { cat log; exit 2; }; sleep .1; done
  sleep 2; new=$(awk '/^delivery /{print $2; exit}' log)
}
mkdir reel poster trailer; echo 1 >reel/film; head -c 4000000 /dev/urandom >poster/a; echo 3 >trailer/b
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to bob >/dev/null || exit 2
rm -r $N/users/alice/work/send || exit 2
[ -n "$CONTROL" ] || { begin poster --to bob --again; kill $pid; wait $pid; }
[ -n "$(send poster --to bob --again)" ] || exit 2
[ -z "$(send trailer --to bob)" ] || { echo "one --again has settled it"; exit 0; }
grep -q 'you have revoked' said || exit 2
echo "a send with --again was handed off, and Bob is still refused"; exit 1
