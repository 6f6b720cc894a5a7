#!/bin/bash
# Promise (docs/record.md): a restatement does not change whom a team's `add` includes. A limit in the journal.
# As removal-keeps-a-member-out-of-her-team, but Alice goes back to 9f0f77b for the last `add`.
# Right: Carol can receive. CONTROL=1 leaves the failed add out. Needs jq.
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
echo one >film; id=$(must alice send film --to-any T=bob,carol | jq -er .delivery) || exit 2
must alice revoke $id --to T >/dev/null
[ -n "$CONTROL" ] || half_done dora add $id --to-any T=carol
as alice deputy remove dora && B=${BATON_9F0F77B:?} as alice add $id --to-any T=bob,carol >/dev/null || exit 2
as carol receive $id --out got; code=$?
((code == 0)) && { echo "Carol is back with her team"; exit 0; }; ((code == 3)) || exit 2
echo "Carol stays out as \"revoked alone\", which nobody did"; exit 1
