#!/bin/bash
# Plain use, true timers. Bob fetches one package of 10 MB again and again, and so uses up the month of a relay with --monthly-limit 200MB, which
# then rests (no few members take volunteers off the network). Right: the relay still works, as it does if he fetches once (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
pid() { jq -r ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
head -c 10000000 /dev/urandom > f
id=$(as alice send f --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
for n in relay-0 relay-1 relay-2; do p=$(pid $n); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done
$B relay set --dir $N/relay-0 --monthly-limit 200MB >/dev/null || exit 2
$B relay run --dir $N/relay-0 >log 2>&1 &
as bob receive $id --out out --timeout 60s >/dev/null 2>&1 || exit 2
for again in $(seq 25); do
	[ -z "$CONTROL" ] || break
	rm -rf out; as bob receive $id --out out --timeout 15s >/dev/null 2>&1 || break
done
$B relay status --dir $N/relay-0 > said 2>&1; grep -i '^month' said
grep -i 'rest' said || { echo "the relay still works"; exit 0; }
echo "FAULT: after $again more downloads the relay rests"; exit 1
