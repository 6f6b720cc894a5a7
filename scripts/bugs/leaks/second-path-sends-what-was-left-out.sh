#!/bin/bash
# No faults. Promise: a correction is never more open than the version that it replaces, and inherits the patterns of --exclude.
# Version 1 is `reel --exclude reel/private`. The correction adds a second path, and so needs --name. No file has moved.
# Right: reel/private stays out, as when the same pattern is typed again (CONTROL=1); or the send is refused. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --relays 4 --users alice,bob,carol,dave,dora
mkdir reel; head -c 1000000 /dev/urandom >reel/film
mkdir reel/private; echo salaries >reel/private/pay; echo notes >notes.txt
v1=$(send reel --to bob --exclude reel/private); [ -n "$v1" ] || exit 2
v2=$(send reel notes.txt --name "Reel 1" --replaces $v1 ${CONTROL:+--exclude reel/private})
[ -n "$v2" ] || { grep -q private said || exit 2; echo "the correction is refused"; exit 0; }
as bob receive $v2 --out got >/dev/null 2>&1 || exit 2
[ -z "$(find got -name pay)" ] || { echo "Bob has the file that version 1 left out"; exit 1; }; echo "the file stays out"
