#!/bin/bash
# No faults. Promise (docs/versions.md): "An `expire` of the new version itself takes precedence".
# While version 2 uploads with an inherited two days, Alice gives version 1 thirty days, and then sets two days for version 2.
# Right: version 2 has what she set, as when that is three days (CONTROL=1). Needs jq.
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
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to bob --expires 2d); [ -n "$v1" ] || exit 2
head -c 4000000 /dev/urandom >reel/new; begin reel --replaces $v1; days=$((2 + ${CONTROL:-0}))
as alice expire $v1 --expires 30d >/dev/null && as alice expire $new --expires ${days}d >/dev/null || exit 2
kill -0 $pid && wait $pid || exit 2; grep ^baton: log
case $(as alice status $new --json | jq '.expires_seconds / 86400') in
  $days) echo "her expire holds"; exit 0 ;;
  30) echo "the handoff has replaced her $days days with 30"; exit 1 ;;
esac; exit 2
