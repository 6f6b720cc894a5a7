#!/bin/bash
# docs/versions.md: a team is revoked by its name, and `revoke` holds in every version whose send has not ended. `revoke --help`: "--to-any NAME=WHO  a team".
# Version 1 is sent with --to-any Sound=bob,dave. An interrupted correction has Erin in that team too. Alice revokes the team with the very flag
# with which she sent it. Right: Erin does not get the correction, or `revoke` refuses or warns of the team. CONTROL=1 types --to Sound.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send(){ as alice send "$@" --json | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4 --users alice,bob,carol,dave,erin
rnd 1000 film/a; V1=$(send film --to carol --to-any Sound=bob,dave) || fail version 1
to=(--replaces $V1 --to carol --to-any Sound=bob,dave,erin)
rnd 3000000 film/a; BATON_HOME=$W/net/users/alice "$B" send film "${to[@]}" --limit 50kB 2>log & pid=$!
for _ in $(seq 300); do grep -q ^uploading log && break; sleep .1; done; sleep 2; kill $pid; wait $pid; [ $? = 130 ] || fail interruption
who=(--to-any Sound=bob,dave); control && who=(--to Sound)
as alice revoke $V1 "${who[@]}" >shown 2>said; rc=$?; cat shown said
[ $rc = 2 ] || grep -q 'warning.*\(Sound\|erin\)' said && { echo "revoke refuses or warns"; exit 0; }
[ $rc = 0 ] && V2=$(send film "${to[@]}") || fail version 2
as erin receive $V2 --out got || { echo "the team stays out"; exit 0; }
echo "FAULT: revoke showed Sound as revoked, and said that this holds in the correction too, yet Sound has received the correction"; exit 1
