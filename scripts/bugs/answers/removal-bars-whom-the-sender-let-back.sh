#!/bin/bash
# Promise (docs/versions.md): "Your `add` with that name, on any version, lets them back"; (record.md) `deputy remove` only restates what is in effect.
# Alice revokes Carol in version 1, and adds her to version 2. Deputy Dora's `add` of Carol to version 1 fails half done. Alice removes Dora, and sends version 3.
# Right: Carol gets version 3. CONTROL=1 leaves the failed add out. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
must() { as "$@" --json 2>err || { cat err >&2; echo "setup failed: $*" >&2; exit 2; }; }
pid() { jq ".nodes[]|select(.name==\"$1\").pid" $N/cluster.json; }
disks() { for n in 0 1; do prlimit --pid $(pid record-$n) --fsize=$1: || exit 2; done; }
# half_done USER EDIT... runs an edit while two record nodes can't write to their disks, so that it gets three votes and exits 75.
half_done() {
  disks 0; BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 3s 2>err; code=$?; disks unlimited
  ((code == 75)) && grep -q 'gather votes' err || { cat err; echo "the edit did not stop at its vote"; exit 2; }
}
$B dev up --dir $N --relays 3 --users alice,bob,carol,dora >/dev/null || exit 2
must alice deputy add dora >/dev/null
echo one >film; v1=$(must alice send film --to bob,carol | jq -er .delivery) || exit 2
must alice revoke $v1 --to carol >/dev/null
echo second >film; v2=$(must alice send film --replaces $v1 | jq -er .delivery) || exit 2
sleep 1; must alice add $v2 --to carol >/dev/null
[ -n "$CONTROL" ] || half_done dora add $v1 --to carol
as alice deputy remove dora || exit 2
echo the third >film; v3=$(as alice send film --replaces $v2 --json | jq -er .delivery) || exit 2
as carol receive $v3 --out got; code=$?
((code == 0)) && { echo "Carol gets version 3"; exit 0; }; ((code == 3)) || exit 2
echo "removing the deputy has undone Alice's add: version 3 leaves Carol out as revoked"; exit 1
