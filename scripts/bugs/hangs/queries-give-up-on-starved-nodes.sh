#!/bin/bash
# The record nodes share one core with busy programs, and so get a few percent of it. They all run, and one user who asks again and again gets an answer every time.
# When many ask at once, the nodes work on all those questions side by side, and hardly any is answered before it gives up (faults cost time, never an error).
# Right: of 150 who ask at once, at least as many get an answer as the one user got in 11 s, and none takes over 15 s. CONTROL=1 has no busy programs. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
records() { jq -r ".nodes[]|select(.name|startswith(\"record\")).$1" $N/cluster.json; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
echo a > f; id=$(as alice send f --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -er .delivery) || exit 2
core=$(awk '/^Cpus_allowed_list/ { sub(/.*[-,]/, "", $2); print $2 }' /proc/self/status); addrs=($(records addr))
for p in $(records pid); do taskset -apc $core $p >/dev/null || exit 2; done
[ -n "$CONTROL" ] || for _ in $(seq ${BUSY:-60}); do setsid taskset -c $core sh -c 'while :; do :; done' & done
ask() { local began=$SECONDS; as alice status $id --node ${addrs[$1 % ${#addrs[@]}]} >/dev/null 2>&1; echo $? $((SECONDS - began)); }
ask 0 >/dev/null; for ((i = 0, end = SECONDS + 11; SECONDS < end; i++)); do ask $i; done > alone
grep -qv '^0 ' alone && { echo "the nodes are too slow even for one user"; exit 2; }
for i in {1..150}; do ask $i >> crowd & asking+=" $!"; done; wait $asking
one=$(wc -l < alone) many=$(grep -c '^0 ' crowd) longest=$(cut -d' ' -f2 crowd | sort -n | tail -1)
echo "one user gets $one answers in 11 s; of 150 at once $many get one, and the last ends after $longest s"
((many >= (one < 150 ? one : 150) && longest <= 15))
