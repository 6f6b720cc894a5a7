#!/bin/bash
# No faults. docs/versions.md: "baton takes the unchanged data from your copy of an earlier version. It downloads the rest."
# Bob has a film of 40 MB. Alice's correction cuts a scene of 6 MB, and adds nothing.
# Right: his update moves under 10 MB, as it does after a cut of 2 MB (CONTROL=1). Needs jq, and a network namespace of its own.
. "${BUGS:?}/prelude.sh"; TIMEOUT=40s
send() { as alice send film "$@" --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .; }
moved() { awk '/lo:/ {print int($2 / 1e6)}' /proc/net/dev; }
up --relays 3
head -c 40000000 /dev/urandom >film
v1=$(send --to bob) && as bob receive $v1 --out in >/dev/null 2>&1 || exit 2
{ head -c 1000000 film; tail -c +$((${CONTROL:-0} ? 3000001 : 7000001)) film; } >cut; mv cut film
v2=$(send --replaces $v1) || exit 2
before=$(moved); as bob receive $v2 --out in --overwrite >/dev/null 2>&1 && cmp film in/film || exit 2
took=$(($(moved) - before)); echo "the update moved $took MB, though Bob had every byte"; ((took < 10))
