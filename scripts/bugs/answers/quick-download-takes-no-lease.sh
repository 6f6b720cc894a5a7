#!/bin/bash
# Promise (docs/reference.md): "The data also stays for 30 to 45 minutes after any download". Bob downloads 3 MB in under a second, and Alice then sets --keep 0.
# Right: the data is still there 15 s later. CONTROL=1: she sends with --keep 0. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap '$B dev down --dir $N >/dev/null 2>&1; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --json 2>/dev/null; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
head -c 3000000 /dev/urandom >film
id=$(as alice send film --to bob ${CONTROL:+--keep 0} | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
as bob receive $id --out in >/dev/null && as alice expire $id --keep 0 >/dev/null || exit 2
sleep 15
case $(as alice status $id | jq .released) in
  true) echo "the data is released within 15 s of a download"; exit 1;;
  false) echo "the data stays"; exit 0;;
esac
exit 2
