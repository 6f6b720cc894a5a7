#!/bin/bash
# Two relays on one machine each have a drive on `store/lots`. After a reboot the first one's is absent, and the second's is mounted in its place. The marker there names
# the other relay, but is not read. The relay starts without its only copy, and a drain says "safe to delete its folder" (A8; 3894569: "no other passes for it").
# Right: the drain does not end. CONTROL=1 mounts a blank drive instead. Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { for i; do kill ${pid[i]}; await "ended ${pid[i]}"; done; }
start() { for i; do $B relay run --dir $N/relay-$i >>$N/relay-$i/node.log 2>&1 & pid[i]=$!; done; sleep 4; }
up --relays 3 --time-scale 20; pid=($(jq -r '.nodes[]|select(.name|startswith("relay")).pid' $N/cluster.json)); stop 0 1 2
for i in 0 1 2; do mkdir drive$i && mount -t tmpfs none drive$i || exit 2; done
for i in 0 1; do mount --bind drive$i $N/relay-$i/store/lots || exit 2; done
start 1; stop 1; start 0; sleep 3; head -c 1000000 /dev/urandom > f
id=$(as alice send f --to bob --copies 1 --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop 0; umount $N/relay-{0,1}/store/lots || exit 2
wrong=drive1; [ -z "$CONTROL" ] || wrong=drive2; mount --bind $wrong $N/relay-0/store/lots || exit 2
start 0 2; echo "status: $(as alice status $id --json 2>/dev/null | jq -r .custody)"
timeout 10 $B relay drain --dir $N/relay-0 >said 2>&1 && { echo "with the only $(ls drive0 | grep -c '\.lot$') lot files on the absent drive, the drain ends: $(tail -1 said)"; exit 1; }
echo "it waits for its drive: $(tail -1 said)"
