#!/bin/bash
# Promise: --expires ends the recipients' access, and a pause costs only time. A correction is paused just after its handoff, as by closing the laptop,
# and expires meanwhile. Right: that run makes no second delivery, as when it has not expired (CONTROL=1). With EDIT=1, `expire` ends it early. Needs jq.
. "${BUGS:?}/prelude.sh"
export BATON_HOME=$N/users/alice
up --relays 4 --users alice,bob,carol --time-scale 10
mkdir reel; echo 1 >reel/film; mkfifo said
v1=$($B send reel --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || exit 2
head -c 1000000 /dev/urandom >reel/scene
term=15s; [ "$CONTROL$EDIT" ] && term=1h
$B send reel --replaces $v1 --expires $term --limit 300kB --timeout 120s --json >result 2>said & sending=$!
while read -r line; do
  case $line in
    delivery\ *) v2=${v2:-${line#* }} ;;
    uploading\ [1-9]*) [ "$added" ] || { kill -STOP $sending; added=1; $B add $v1 --to carol >/dev/null 2>&1 || exit 2; kill -CONT $sending; } ;;
    *"is not for carol"*) # this warning only marks the moment after the handoff
      [ "$paused" ] && continue
      kill -STOP $sending || exit 2; paused=1
      [ "$EDIT" ] && [ ! "$CONTROL" ] && { $B expire $v2 --expires 1s >/dev/null 2>&1 || exit 2; }
      sleep 11 # the life of the relays' receipts
      until [ "$CONTROL" ] || $B status $v2 --json 2>/dev/null | jq -en 'input.state == "expired"' >/dev/null; do ((SECONDS < 300)) || exit 2; sleep 0.5; done
      [ -s result ] && exit 2
      kill -CONT $sending ;;
    baton:*) echo "$line" ;;
  esac
done <said
wait $sending; code=$?
[ "$paused" ] || exit 2
last=$(jq -r 'select(.safe).delivery' result)
[ "${last:-$v2}" = $v2 ] && { echo "the send exits $code, and has made one delivery"; exit 0; }
BATON_HOME=$N/users/bob $B receive $last --out in >/dev/null 2>&1
echo "one run of send has handed off a second delivery after its first expired; bob $([ -e in/reel/scene ] && echo has || echo lacks) the files"; exit 1
