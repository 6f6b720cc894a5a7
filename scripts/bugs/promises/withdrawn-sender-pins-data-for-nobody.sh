#!/bin/bash
# Alice's key is stolen. As the guide says, she revokes the delivery's only link, and the operator withdraws her. Nobody can now fetch, add or cancel,
# yet the relays keep and repair the lots for ever ("A withdrawn member ... keeps no data alive"). Right: they are deleted after three days, as when
# the link is only void by the withdrawal (CONTROL=1). --time-scale 3600 makes three days 72 s. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
lots() { ls $N/relay-*/store/lots | grep -c "^$id.*\.lot$"; }
$B dev up --dir $N --relays 3 --time-scale 3600 >/dev/null || exit 2
head -c 1000000 /dev/urandom > film
id=$(as alice send film --to-link North --keep 0 --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] && [ $(lots) -gt 0 ] || exit 2
[ -n "$CONTROL" ] || as alice revoke $id --to North >/dev/null || exit 2
$B network withdraw --dir $N alice --timeout 60s >/dev/null || exit 2
for ((SECONDS = 0; SECONDS < 180; )); do [ $(lots) = 0 ] && { echo "right: the lots were deleted after $SECONDS scaled hours"; exit 0; }; sleep 1; done
as alice cancel $id
echo "a week after the withdrawal the relays still have $(lots) lot files that nobody can fetch or cancel"; exit 1
