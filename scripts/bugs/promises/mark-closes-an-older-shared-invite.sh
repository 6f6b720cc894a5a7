#!/bin/bash
# Promise (CHANGELOG.md): "a restored invite key spoils none of its unused invites". The last release spoiled one place for each place that it gave again.
# An invite key is backed up, and signs an invite for five users with the last release. After the upgrade it is restored, and invites one user, who does not join.
# Right: at least four of the five can join. CONTROL=1 signs the last invite with the last release too. Needs jq.
. "${BUGS:?}/prelude.sh"
change() {
  $B network change --dir $N "$@" >/dev/null || exit 2
  for i in 0 1 2 3 4; do $B record approve --dir $N/record-$i $N/next.json >/dev/null 2>&1; done
  network ".epoch == $((++epoch)) and .records_up == 5" || exit 2; sleep 2
}
old=${BATON_9F0F77B:?}; last=$B; [ -z "$CONTROL" ] || last=$old
up --format 2 --relays 3
change --add-inviter guild=$($old network inviter --dir guild $N/network.json) --roles user
$old network backup --dir guild --out backup >/dev/null && $old network invite --dir guild --user school --count 5 >school || exit 2
rm -r guild; $B network restore --dir guild --from backup && $last network invite --dir guild --user solo >solo || exit 2
joined=0; for i in 1 2 3 4 5; do BATON_HOME=$W/home$i $B join school >/dev/null && ((++joined)); done
echo "$joined of 5 users can join by the earlier invite"; ((joined >= 4))
