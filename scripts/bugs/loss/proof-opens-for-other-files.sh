#!/bin/bash
# A package is a large file of zeros with a short secret in it. Whoever has its proof with files needs only a file of zeros to open the package's key (A11, BR5).
# Right: other files open nothing, so `verify` can't say where they differ. CONTROL=1 fills the package with random bytes.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || setup "dev up"
mkdir guess; head -c 100000000 /dev/zero > guess/image
head -c 100000000 $([ -n "${CONTROL:-}" ] && echo /dev/urandom || echo /dev/zero) > image
echo secret | dd of=image bs=1 seek=50000000 conv=notrunc status=none
D=$(as alice send image --to bob --json 2>/dev/null | jq -r .delivery); [ -n "$D" ] || setup send
as alice proof "$D" --with-files --out proof >/dev/null 2>&1 || setup proof
"$B" verify proof --network net/network.json --files guess/image 2>&1 | tee said
grep -q "can't tell which" said && { echo "right: the proof stays shut"; exit 0; }
grep -q "image: has other content" said || setup "another answer"
echo "FAULT: a file of zeros has opened the proof's key"; exit 1
