#!/bin/bash
# docs/versions.md: "A team is revoked only by its name: if you revoke its people, others can take their place."
# Alice revokes the team Sound (Bob and Dave) in version 1, and lets it back into version 2 with Erin. Later she revokes
# only Bob in version 1. Right: version 3 inherits Erin. CONTROL=1 leaves that last command out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol,dave,erin >/dev/null 2>&1 || fail network
rnd 1000 film/a; V1=$(send film --to carol --to-any Sound=bob,dave) && as alice revoke $V1 --to Sound >/dev/null || fail version 1
rnd 1000 film/a; V2=$(send film --replaces $V1) && sleep 1 && as alice add $V2 --to-any Sound=erin >/dev/null || fail version 2
control || as alice revoke $V1 --to bob >/dev/null || fail revoke
rnd 1000 film/a; V3=$(send film --replaces $V2 2>log) || fail version 3
as erin receive $V3 --out got && { echo "Erin gets version 3"; exit 0; }
grep "not for Sound" log || fail receive
echo "FAULT: revoking only Bob has revoked the team, and with it Erin"; exit 1
