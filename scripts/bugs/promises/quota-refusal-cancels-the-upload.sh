#!/bin/bash
# A command that says that it was refused has changed nothing.
# An upload is interrupted. A stray file lands in its folder, and makes the package larger than the sender's whole quota, so the rerun is
# refused with exit 5. She removes the file. Right: the first upload resumes. CONTROL=1 has a FIFO refuse the rerun, with the same exit code.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || fail network
"$B" network invite --dir net --user studio --quota 20MB >invite && as studio join invite >/dev/null || fail join
bob=$(as bob id --json | jq -er .id) || fail id
rnd 12000000 film/a.mov
BATON_HOME=$W/net/users/studio "$B" send film --to $bob --limit 500kB 2>log & pid=$!
for _ in $(seq 200); do first=$(as studio sent --json | jq -er 'select(.bytes > 0).delivery' | grep .) && break; sleep .1; done
kill $pid; wait $pid; [ $? = 130 ] && [ -n "$first" ] || fail interruption
if control; then mkfifo film/stray; else rnd 12000000 film/stray; fi
as studio send film --to $bob; [ $? = 5 ] || fail "the rerun was not refused"
state=$(as studio status $first --json | jq -r .state); rm film/stray
last=$(as studio send film --to $bob --json | jq -er .delivery) || fail "last run"
[ $last = $first ] && { echo "the refused rerun kept the upload"; exit 0; }
echo "FAULT: the refused rerun left the upload $state, so everything is uploaded again under a new id"; exit 1
