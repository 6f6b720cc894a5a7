#!/bin/bash
# Promise (docs/operators.md): "A later invite for the same group goes on with its numbers", in a restored folder too, which exits with 75 if it can't reach the record.
# The operator backs up, invites one of the club, and restores. Nobody has joined yet, and the record nodes are up. With CASE=copy the backup is a plain copy,
# the first volunteer has joined, and the record nodes are paused. Right: no two volunteers are club#1, or the operator is told. CONTROL=1 uses the first folder. Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol,dave,erin
join() { $B relay init $1.invite --dir relay-$1 --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:900$1 >/dev/null 2>&1 || exit 2; $B relay run --dir relay-$1 >/dev/null 2>&1 & sleep 4; }
if [ "$CASE" = copy ]; then mkdir back; tar c -C $N --exclude='record-*' --exclude='relay-*' --exclude=users . | tar x -C back
else $B network backup --dir $N --out b.tgz && $B network restore --dir back --from b.tgz || exit 2; fi
$B network invite --dir $N --volunteers club --count 1 >1.invite || exit 2
folder=back; [ -z "$CONTROL" ] || folder=$N; records=$(pgrep -f "record run.*$N")
[ "$CASE" = copy ] && { join 1; kill -STOP $records; }
$B network invite --dir $folder --volunteers club --count 1 >2.invite 2>said; code=$?; kill -CONT $records; cat said
[ $code != 0 ] || grep -qi warning said && { echo "the operator is told"; exit 0; }
[ "$CASE" = copy ] || join 1; join 2
for _ in $(seq 30); do names=$($B network status --dir $N --json | jq -r '.relays[].volunteer' | grep club); [ $(wc -w <<<$names) = 2 ] && break; sleep 1; done
[ $(wc -w <<<$names) = 2 ] || exit 2
echo "the two volunteers are" $names; [ $(sort -u <<<$names | wc -l) = 2 ]
