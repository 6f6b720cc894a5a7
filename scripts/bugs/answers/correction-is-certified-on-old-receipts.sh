#!/bin/bash
# Promise (docs/reference.md, record.md): `in_custody` means that the relays hold it; all that the handoff promises is checked at the handoff.
# A correction has uploaded its own data, and waits for a holder of the borrowed data whose disk is unplugged. Meanwhile six holders of its own data die.
# Twenty seconds later the disk is back. Alice stops the send once the record says `in_custody`.
# Right: Bob can then receive it, as when no holder dies (CONTROL=1), and as with the last release. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=20s
relay() { jq ".nodes[]|select(.name==\"relay-$1\").pid" $N/cluster.json; }
up --relays 6
mkdir reel; head -c 8000000 /dev/urandom >reel/film
v1=$(as alice send reel --to bob --copies 1 --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$v1" ] || exit 2
$B dev add --dir $N --relays 6 >/dev/null || exit 2
head -c 4000000 /dev/urandom >reel/sound; : >log
BATON_HOME=$N/users/alice $B send reel --replaces $v1 --limit 1MB 2>log & pid=$!
uploading $pid log
sleep 2; kill $pid; wait $pid && exit 2; v2=$(awk '/^delivery /{print $2; exit}' log)
mv $N/relay-0/store $N/relay-0/unplugged || exit 2
BATON_HOME=$N/users/alice $B send reel --replaces $v1 --limit 200kB 2>log & pid=$!
until grep -q 'lack a copy' log; do kill -0 $pid || exit 2; sleep .5; done
[ -n "$CONTROL" ] || for n in 6 7 8 9 10 11; do kill -9 $(relay $n) || exit 2; done
sleep 20; mv $N/relay-0/unplugged $N/relay-0/store; kill $(relay 0); sleep 2
$B relay run --dir $N/relay-0 >/dev/null 2>&1 &
for ((SECONDS = 0; ; )); do
  [ "$(as alice status $v2 --json 2>/dev/null | jq -r .state)" = in_custody ] && break
  ((SECONDS < 120)) || exit 2; sleep .2
done
kill $pid; wait $pid; as alice status $v2
as bob receive $v2 --out got && diff -r reel got/reel && { echo "the certified correction arrives"; exit 0; }
echo "the correction got its certificate from the receipts of relays that were long dead, and Bob can't receive it"; exit 1
