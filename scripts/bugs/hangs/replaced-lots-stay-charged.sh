#!/bin/bash
# True timers. Three relays are 70% full with one delivery, and the second half of every lot file is spoiled. A repeated send has the files, and the
# relays have room for about 30 more lots, yet it never replaces them all: "3 are full or have their share" (S7, S13). Right: it exits 0, and the package arrives,
# as it does with CONTROL=1, which has larger relays. Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 timeout ${MOST:-100} $B "${@:2}"; }
[ -z "$CONTROL" ] || CAP=1GB
$B dev up --dir $N --relays 3 --capacity ${CAP:-24MB} >/dev/null || exit 2
head -c 14000000 /dev/urandom > f
id=$(as alice send f --to bob --json --timeout 30s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
python3 - $N/relay-*/store/lots/*.lot <<'P' || exit 2
import os, sys
for name in sys.argv[1:]:
    with open(name, "r+b") as f: half = os.path.getsize(name) // 2; f.seek(half); f.write(os.urandom(half))
P
as alice send f --to bob >said 2>&1; rc=$?; grep -v ^baton: said | tail -1 | cut -c1-400
echo "after $SECONDS s the repeated send exits $rc; files:" $(find $N/relay-*/store/lots -name '*.*' | sed 's/.*\.//' | sort | uniq -c)
[ $rc = 0 ] || exit 1
as bob receive $id --out out --timeout 30s >said 2>&1 && cmp f out/f || { echo "receive: $(tail -1 said)"; exit 1; }
echo "it is sent again, and received"
