#!/bin/bash
# Promise (docs/versions.md): "If a deputy who is now removed or withdrawn added any of them, to that version or an older one, you must name the recipients yourself".
# Deputy Dora adds Carol to version 1, and version 2 inherits her. Dora's `revoke` of Carol in version 2 fails half done. Alice removes Dora, and sends version 3.
# Right: Carol does not get version 3. CONTROL=1 leaves the failed revoke out. Needs jq.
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
echo one >film; v1=$(must alice send film --to bob | jq -er .delivery) || exit 2
must dora add $v1 --to carol >/dev/null
echo second >film; v2=$(must alice send film --replaces $v1 | jq -er .delivery) || exit 2
must alice cancel $v1 >/dev/null
[ -n "$CONTROL" ] || half_done dora revoke $v2 --to carol
as alice deputy remove dora; code=$?; ((code <= 1)) || exit 2
echo the third >film; as alice send film --replaces $v2 --json >sent; code=$?
((code == 2)) && { echo "the send asks Alice to name the recipients"; exit 0; }; ((code == 0)) || exit 2
as carol receive $(jq -r .delivery sent) --out got; code=$?
((code == 3)) && { echo "version 3 is not for Carol"; exit 0; }; cmp film got/film || exit 2
echo "Carol, whom only the removed deputy has named, got version 3"; exit 1
