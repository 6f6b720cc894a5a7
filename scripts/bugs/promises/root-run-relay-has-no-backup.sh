#!/bin/bash
# A relay's folder belongs to an ordinary user, and root has run it since 2609d00 (the case that C12's fix keeps as root). As root it writes
# traffic.json, with mode 600. `relay backup`, also by root, acts as the folder's owner, and now wants that file: it fails, and saves no key.
# da7122e backs the same folder up. Breaks O8 and G1. Right: the backup is written. CONTROL=1 lets root own the folder. Needs root.
. "${BUGS:?}/prelude.sh"
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -r 'select(.delivery).delivery' | grep . | tail -1; }
OLD=${BATON_2609D00:?}; up --format 2 --relays 2 --users alice,bob
mkdir home; OWNER=65534; [ -n "${CONTROL:-}" ] && OWNER=0
chown $OWNER:$OWNER home; cp "$OLD" home/baton; chmod 755 . home/baton
"$B" network invite --dir net --relay ana | (cd home && setpriv --reuid $OWNER --regid $OWNER --clear-groups ./baton relay init - --dir relay \
  --capacity 1GB --uplink 1Gbit --monthly-limit 1TB --addr 127.0.0.1:7431 >/dev/null) || fail init
"$OLD" relay run --dir home/relay >old.log 2>&1 & P=$!
head -c 500000 /dev/urandom > film; send film --to bob >/dev/null || fail "send: $(tail -1 old.log)"; kill $P; wait $P
"$B" relay run --dir home/relay >new.log 2>&1 & P=$!
for _ in $(seq 15); do sleep 1; "$B" relay status --dir home/relay 2>&1 | grep -q '^Roster *listed' && break; done
kill $P; wait $P; P=; ls -l home/relay home/relay/identity
"$B" relay set --dir home/relay --capacity 2GB >/dev/null; echo "set: exit $?"
"${BATON_DA7122E:?}" relay backup --dir home/relay --out home/old.backup; echo "da7122e's backup: exit $?"
"$B" relay backup --dir home/relay --out home/new.backup || { echo "FAULT: the relay can't be backed up"; exit 1; }
