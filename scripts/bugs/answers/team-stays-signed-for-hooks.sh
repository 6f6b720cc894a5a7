#!/bin/bash
# `status --wait --exec`: Bob signs for the team South, and the hook is told `signed`. Alice revokes Bob, and `status` shows South as waiting again. The hook never hears that:
# Dave signs, and its last word on both houses is `signed`, while the delivery waits for South and expires. U15, R7; "A hook's last event is true" (B12).
# Right: an event follows that takes South's `signed` back. CONTROL=1 revokes the whole team.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_RECIPIENT" >> told\n' > hook; chmod +x hook; echo film > film; : > told
D=$(as alice send film --to-any South=bob,carol --to dave --expires 25s --timeout 60s --json 2>/dev/null | jq -r .delivery)
as alice status "$D" --wait --exec ./hook --timeout 60s >/dev/null 2>&1 & waiting=$!
as bob receive "$D" --out bob --timeout 30s >/dev/null 2>&1 || bad receive
for _ in $(seq 100); do grep -q 'signed South' told && break; sleep .1; done; grep -q 'signed South' told || bad "no event"
who=bob; [ -n "${CONTROL:-}" ] && who=South
as alice revoke "$D" --to $who >/dev/null 2>&1 || bad revoke
as dave receive "$D" --out dave --timeout 30s >/dev/null 2>&1 || bad receive
wait $waiting; last=$(grep South told | tail -1); standing=$(as alice status "$D" --json | jq -r '.recipients[]|select(.name=="South").standing'); paste -sd, told
[ "$last" != "signed South" ] && { echo "the last word is: $last"; exit 0; }; echo "FAULT: South is $standing, and the hook's last word is: $last"; exit 1
