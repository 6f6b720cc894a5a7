#!/bin/bash
# Promise (docs/reference.md): adding a team again leaves out only a member who was revoked before the rest. A limit in the journal.
# Alice revokes the team Sound=bob by its name with 9f0f77b, upgrades, and adds Sound=bob,carol. AGAIN=1 repeats the revoke after the upgrade.
# Right: Bob receives. CONTROL=1 revokes with this release. Needs jq.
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
OLD=${BATON_9F0F77B:?}; [ -z "$CONTROL" ] || OLD=$B
echo one >film; id=$(B=$OLD must alice send film --to-any Sound=bob | jq -er .delivery) || exit 2
B=$OLD must alice revoke $id --to Sound >/dev/null
[ -z "$AGAIN" ] || must alice revoke $id --to Sound >/dev/null
as alice add $id --to-any Sound=bob,carol >/dev/null || exit 2
as bob receive $id --out got; code=$?
((code == 0)) && { echo "Bob is back with his team"; exit 0; }; ((code == 3)) || exit 2
echo "the team was revoked by its name, but Bob is called revoked alone and stays out"; exit 1
