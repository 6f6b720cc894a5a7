#!/bin/bash
# A package is a large file of zeros with a short secret in it, and da7122e has sent it. The upgraded sender's proof with files is still locked only by 32 ranges,
# so a file of zeros opens the package's key (K8, BR5). That old program can say where files differ only once it has the key.
# Right: it can't, as when the new program has sent (CONTROL=1). Needs jq.
B=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 3 --users alice,bob >/dev/null || exit 2; export BATON_HOME=$D/n/users/alice
mkdir guess; head -c 20000000 /dev/zero | tee image > guess/image; echo secret | dd of=image bs=1 seek=10000000 conv=notrunc status=none
sender=$OLD; [ -z "$CONTROL" ] || sender=$B
id=$($sender send image --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B proof $id --with-files --out proof >/dev/null 2>&1 && $B verify proof --network n/network.json --files image >/dev/null || exit 2
$OLD verify proof --network n/network.json --files guess/image 2>&1 | tee said
! grep -q "image: has other content" said || { echo "FAULT: a file of zeros has opened the proof's key"; exit 1; }
