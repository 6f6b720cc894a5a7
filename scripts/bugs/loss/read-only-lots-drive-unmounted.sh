#!/bin/bash
# A relay's lots are moved to a drive on `store/lots`, which is read-only at its first start there, and so takes no marker. At the next start the drive is absent: the relay ran
# as an empty one, and a drain said "safe to delete its folder" (O8, O3). Right: it reports the missing disk. CONTROL=1: the drive takes writes. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $N/relay-?/store/lots $D/drive?; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2; head -c 100000 /dev/urandom > f; L=$N/relay-0/store/lots
[ -n "$(ask alice send f --to bob | jq -r 'select(.safe).delivery')" ] || exit 2
stop relay-0; mkdir drive0 && mount -t tmpfs none drive0 && mv $L/* drive0 && mount --bind drive0 $L || exit 2
[ -n "$CONTROL" ] || mount -o remount,ro drive0 || exit 2
for _ in 1 2; do start relay-0; sleep 4; $B relay status --dir $N/relay-0 | grep -q '^Lots *[1-9]' || { echo "it does not serve from its drive"; exit 1; }; stop relay-0; done
umount $L || exit 2; start relay-0; sleep 4
$B relay status --dir $N/relay-0 2>&1 | grep '^Lots\|no marker' | tee said; grep -q 'no marker' said
