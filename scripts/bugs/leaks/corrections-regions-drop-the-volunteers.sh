#!/bin/bash
# docs/versions.md: a correction inherits the list of --regions or --volunteers that you leave out, and is never more open unless a flag says so.
# Version 1 may be held only in Europe and Asia, and only by four vetted volunteers. Its correction repeats the same --regions, and says nothing
# of volunteers. Right: only those four hold it, or the send is refused. FLAG=volunteers repeats the other flag. CONTROL=1 repeats neither.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 9 >/dev/null 2>&1 || fail network
printf 'volunteer-%s\n' 0 1 2 3 4 5 >vetted; rnd 8000000 film/a.mov
holders(){ as alice custody $1 --json | jq -r '.holders[]|.volunteer+"/"+.region' | sort; }
V1=$(send film --to bob --regions europe,asia --volunteers vetted) || fail version 1
holders $V1 >allowed; [ $(wc -l <allowed) = 4 ] || fail holders
flag=(--regions europe,asia); [ "${FLAG:-}" = volunteers ] && flag=(--volunteers vetted); control && flag=()
echo fix >film/notes; as alice send film --replaces $V1 "${flag[@]}" --json >sent
case $? in 0) ;; 2) echo "the correction is refused"; exit 0 ;; *) fail version 2 ;; esac
holders $(jq -r .delivery sent) >now; [ -s now ] || fail custody
outside=$(comm -13 allowed now | xargs)
[ -z "$outside" ] && { echo "the correction stays on the allowed relays"; exit 0; }
echo "FAULT: the correction lost the list that was left out, and is held by $outside"; exit 1
