#!/bin/bash
# Promise: a pause costs time, never an error. A correction's only recipient is revoked during its upload, and the send is paused for 12 s just
# after its handoff, while a relay dies. Right: it exits 0, as when no relay dies (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
export BATON_HOME=$N/users/alice
up --relays 4
mkdir reel; echo 1 >reel/film; mkfifo said
v1=$($B send reel --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || exit 2
head -c 1000000 /dev/urandom >reel/scene
$B send reel --replaces $v1 --limit 200kB --timeout 60s >result 2>said & sending=$!
while read -r line; do
  case $line in
    uploading\ [1-9]*) [ "$revoked" ] || { kill -STOP $sending; revoked=1; $B revoke $v1 --to bob >/dev/null 2>&1 || exit 2; kill -CONT $sending; } ;;
    *"revoked during its upload"*) warned=1; { kill -STOP $sending || exit 2; [ "$CONTROL" ] || kill -9 $(jq ".nodes[-1].pid" $N/cluster.json); sleep 12; [ -s result ] && exit 2; kill -CONT $sending; } ;;
    *"replaced already"*) echo "$line"; refused=1 ;;
  esac
done <said
wait $sending; code=$?
[ "$warned" ] || exit 2
[ $code = 0 ] && { echo "the correction exits 0"; exit 0; }
[ "$refused" ] || exit 2
echo "the correction is handed off, and then exits $code: the earlier version is replaced already, by this very send"; exit 1
