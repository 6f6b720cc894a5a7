#!/bin/bash
# Two of five record nodes lose their stores' disks on a quiet network (WAY=ro: the disks turn read-only). No write can succeed from then on.
# Promise (operators.md): a node "is healthy only while it can vote and write"; `network status` "exits 75 if too few record nodes work"; baton_record_ready.
# Right: status exits 75, as when the disks are full (CONTROL=1). Needs jq and curl.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 3 --time-scale 20; echo film >film; send film
for i in 0 1; do
  S=$N/record-$i/store; stop record-$i; mv $S store$i; mkdir $S; truncate -s 64M img$i
  mkfs.ext4 -q -m 0 img$i && mount -o loop,errors=remount-ro img$i $S && cp -a store$i/. $S || exit 2
  start record-$i --metrics 127.0.0.1:944$i; await "get 944$i/healthz | grep -qx ok"
done; sleep 5
for S in $N/record-{0,1}/store; do
  if [ -n "$CONTROL" ]; then cat /dev/zero >$S/other 2>/dev/null
  elif [ "$WAY" = ro ]; then mount -o remount,abort $S || exit 2
  else umount -l $S; fi
done
for _ in $(seq ${WAIT:-40}); do $B network status --dir $N >said 2>&1; code=$?; ((code == 0)) || break; sleep 1; done
seen="status exits $code ($(grep ^Records said)); $(get 9440/metrics | grep ^baton_record_ready); /healthz: $(get 9440/healthz | cut -c1-30)"
[ -n "$CONTROL" ] || { as bob receive $id --out got --timeout 5s >/dev/null 2>&1 && exit 2; }
umount -l $N/record-{0,1}/store 2>/dev/null; echo "$seen"; ((code == 75))
