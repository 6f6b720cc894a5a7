#!/bin/bash
# An upload link that is listed as open can deliver, and exit 75 means that the same command may succeed later.
# A studio makes a link with --regions Europe, where the network's region is "europe". Right: `request` refuses or warns, as `send` does, or the
# house can send. CONTROL=1 spells it right.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 9 >/dev/null 2>&1 || fail network
region=Europe; control && region=europe
as alice request House --max 1GB --regions $region --json >made 2>said || { echo "the link is refused"; exit 0; }
grep warning said && exit 0
rnd 100000 film/a.mov; as house send film --request "$(jq -r .link made)" && { echo "the link delivers"; exit 0; }
echo "FAULT: the link was made with no warning; the house gets exit $?, and advice that only the link's maker could follow"; exit 1
