#!/bin/bash
# Promise (docs/versions.md): a correction gets the longer period that `expire` has given the earlier version by its handoff, unless an `expire` of the correction says otherwise.
# During a pause in the upload of version 2, Alice gives version 1 thirty days. A deputy does so for version 2, which fails half done. Alice removes the deputy, and resumes.
# Right: version 2 has thirty days. CONTROL=1 leaves the failed expire out. Needs jq.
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
echo one >film; v1=$(must alice send film --to bob --expires 1h | jq -er .delivery) || exit 2
head -c 3000000 /dev/urandom >film; BATON_HOME=$N/users/alice $B send film --replaces $v1 --limit 100kB 2>log & send=$!
for _ in $(seq 200); do v2=$(sed -n 's/^delivery //p' log); [ -n "$v2" ] && as dora status $v2 --json 2>/dev/null | grep -q '"waiting"' && break; sleep .1; done
kill $send; wait $send && exit 2
must alice expire $v1 --expires 30d >/dev/null
[ -n "$CONTROL" ] || half_done dora expire $v2 --expires 30d
as alice deputy remove dora || exit 2
[ "$(must alice send film --replaces $v1 | jq -r .delivery)" = $v2 ] || exit 2
term=$(must alice status $v2 | jq -e .expires_seconds) || exit 2
((term == 30 * 86400)) && { echo "version 2 has thirty days"; exit 0; }
echo "version 2 is deleted $term s after its handoff, and not after thirty days"; exit 1
