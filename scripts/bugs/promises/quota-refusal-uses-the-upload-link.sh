#!/bin/bash
# docs/reference.md, Upload links: a send exits with 5 before it uploads if the files are too large, and "the link then stays unused".
# A studio with a quota of 10 MB makes a link for 9 MB in 6 copies, with no warning. A house sends 8 MB, which can never fit, and gets exit 5.
# Right: the link is still open, so the house's other computer can send less. CONTROL=1 has the link's own --max refuse the files.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 8 >/dev/null 2>&1 || fail network
"$B" network invite --dir net --user studio --quota 10MB >invite && as studio join invite >/dev/null || fail join
max=9MB; control && max=2MB
link=$(as studio request House --max $max --copies 6 --json | jq -er .link) || fail link
rnd 8000000 film/a.mov; rnd 100000 small/a.mov
as house send film --request "$link"; [ $? = 5 ] || fail "the send was not refused"
state=$(as studio requests --json | jq -r .state)
as laptop send small --request "$link"; rc=$?
[ $state = open ] && [ $rc = 0 ] && { echo "the refused send left the link unused"; exit 0; }
echo "FAULT: after a send that was refused as too large the link is $state, and another computer gets exit $rc"; exit 1
