#!/bin/bash
# A record node is backed up, moved to another port as documented, and later restored. Promises: a restored node serves again; /healthz is 200 "only while it can vote and write".
# Right: it is up at its address, as with a backup made after the move (CONTROL=1); or else `restore` or /healthz says what is wrong. Needs jq and curl.
. "${BUGS:?}/prelude.sh"
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2; R=$N/record-0
[ -n "$CONTROL" ] || $B record backup --dir $R --out backup >/dev/null || exit 2
$B record set --dir $R --addr 127.0.0.1:9100 >card 2>/dev/null && $B network change --dir $N --add card >/dev/null || exit 2
for node in $N/record-?; do $B record approve --dir $node $N/next.json >/dev/null || exit 2; done
sleep 3; stop record-0; start record-0
up() { $B network status --dir $N --json 2>/dev/null | jq '.epoch == 1 and .records_up == 5' | grep -qx true; }
for _ in $(seq 30); do up && break; sleep 1; done; up || exit 2
[ -z "$CONTROL" ] || $B record backup --dir $R --out backup >/dev/null || exit 2
stop record-0; rm -rf $R; $B record restore --dir $R --from backup >said 2>&1 || exit 2
start record-0 --metrics 127.0.0.1:9441; sleep 40; up && { echo "the node is up"; exit 0; }
cat said; $B doctor --dir $R 2>&1 | grep -v ^ok; health=$(get 9441/healthz)
echo "nobody reaches the restored node; /healthz: $health"; [ "$health" != ok ] || grep -qiw 'port\|address' said
