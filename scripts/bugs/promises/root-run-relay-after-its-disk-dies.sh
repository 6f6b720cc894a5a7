#!/bin/bash
# root-run-relay-has-no-backup, after an ordinary fault. Root has run a relay since 2609d00, in a user's folder, with its store on a second disk.
# That disk dies. Only the store's owner told baton to stay root, so now `backup` fails just when the key matters, and after `restore` the same
# `run` can't read its own traffic.json and exits; its hint is to delete the month's count (O8, G1). CONTROL=1 lets root own the folder. Needs root.
. "${BUGS:?}/prelude.sh"
OLD=${BATON_2609D00:?}
serves() { "$1" relay run --dir home/relay >log 2>&1 & P=$!
	for _ in $(seq 30); do sleep .5; "$B" relay status --dir home/relay 2>&1 | grep -q '^Roster *listed' && { kill $P; wait $P; return 0; }; kill -0 $P 2>/dev/null || break; done; return 1; }
up --format 2 --relays 2
mkdir home disk; OWNER=65534; [ -z "${CONTROL:-}" ] || OWNER=0
chown $OWNER:$OWNER home disk; cp "$OLD" home/baton; chmod 755 . home/baton
"$B" network invite --dir net --relay ana | (cd home && setpriv --reuid $OWNER --regid $OWNER --clear-groups ./baton relay init - --dir relay \
	--store ../disk/store --capacity 1GB --uplink 1Gbit --monthly-limit 1TB --addr 127.0.0.1:7431 >/dev/null) || exit 2
serves "$OLD" && serves "$B" && "$B" relay backup --dir home/relay --out before >/dev/null || exit 2
rm -r disk/store
"$B" relay backup --dir home/relay --out after; backup=$?
"$B" relay restore --dir home/relay || exit 2
serves "$B"; run=$?; grep '^baton:' log
echo "backup: exit $backup; run: $run"; [ $backup$run = 00 ]
