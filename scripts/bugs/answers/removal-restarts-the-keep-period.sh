#!/bin/bash
# Promise (CHANGELOG.md): what `deputy remove` restates "counts as no new add, revoke or expire"; (reference.md) --keep starts again with each receipt, `add` and `revoke`.
# Bob has signed. A deputy's `add` fails half done, and Alice removes her.
# Right: the time of deletion stays. CONTROL=1 leaves the failed add out. Needs jq.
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
echo one >film; id=$(must alice send film --to bob --keep 1h | jq -er .delivery) || exit 2
must bob receive $id --out got >/dev/null; sleep 3
dates() { must alice status $id | jq -c 'with_entries(select(.key|test("_at$|until")))'; }
before=$(dates)
[ -n "$CONTROL" ] || half_done dora add $id --to carol
as alice deputy remove dora || exit 2
after=$(dates); echo "$before became $after"; [ "$before" = "$after" ]
