#!/bin/bash
# No faults. `receive --limit 32kbit` of a package that needs a minute at that rate exits 75.
# Right: it ends with the files. CONTROL=1 has 1 Mbit/s. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
$B dev up --dir $N --relays ${RELAYS:-8} >/dev/null || exit 2
head -c ${BYTES:-200000} /dev/urandom > film
id=$(as alice send film --to bob --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
began=$SECONDS; as bob receive $id --out got --limit $([ -n "$CONTROL" ] && echo 1mbit || echo 32kbit) --timeout 60s 2>said >/dev/null; rc=$?
echo "exit $rc after $((SECONDS - began)) s: $(grep -v hint said | tail -1 | cut -c1-200)"
[ $rc = 0 ] && cmp film got/film || exit 1
