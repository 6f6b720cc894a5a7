#!/bin/bash
# A store on a drive is copied to another while the relay runs. A copier lists a folder first and then takes its files, here by name as rsync does. A delivery comes
# meanwhile, so the copy lacks its lots and has the stamp that was renewed for them. The manual says that "an earlier copy is refused". It is taken (O3, O8).
# Right: it is refused, as with CONTROL=1 (the copier is through before the delivery comes). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 2 --time-scale 10; stop relay-0 relay-1; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
mv $R/store drive1 && $B relay set --dir $R --store drive1/store >/dev/null || exit 2
start relay-0; relay .reachable || exit 2; sleep 1
for i in 1 2 3 4 5 6 7 8 9; do head -c 1000000 /dev/urandom > e$i; ask alice send e$i --to bob --copies 1 | jq -r .delivery | grep -q '^[0-9a]' && break; done # one that sorts before the stamp
tar -C drive1 --sort=name -c store/lots store/baton-store store/store-mount | { dd bs=1k count=10 iflag=fullblock 2>/dev/null; touch begun; until [ -n "$CONTROL" -o -e go ]; do sleep .1; done; cat; } | tar -C drive2 -x & copier=$!
until [ -e begun ]; do sleep .1; done; sleep 1
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
sleep 25; touch go; wait $copier || exit 2
stop relay-0; $B relay set --dir $R --store drive2/store >said 2>&1 || { grep 'not as the relay left it' said && exit 0; exit 2; }
start relay-0; relay .reachable || exit 2; sleep 10
echo "the copy was taken with $(ls drive2/store/lots | grep -c ^$id) of the delivery's $(ls drive1/store/lots | grep -c ^$id) lots; custody: $(ask alice custody $id | jq -r .verdict)"; exit 1
