#!/bin/bash
# Adding a group leaves out a member who was revoked alone. Commit 9f0f77b does that too.
# Alice revokes Bob, the only member of the team Sound. Her deputy still runs 9f0f77b, and fills the team from a group that has Bob and Dave.
# Right: Bob stays out. CONTROL=1 has Alice revoke him with 9f0f77b as well.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol,dave,erin
old(){ BATON_HOME=$W/net/users/$1 "${BATON_9F0F77B:?}" "${@:2}" --timeout 60s; }
as alice deputy add erin >/dev/null && old erin group add crew bob dave || fail deputy
rnd 1000 film/a; V=$(send film --to carol --to-any Sound=bob) || fail send
by=as; control && by=old
$by alice revoke $V --to bob >/dev/null || fail revoke
old erin add $V --to-any Sound=@crew || fail add
as dave receive $V --out dave >/dev/null || fail receive
as bob receive $V --out got || { echo "Bob stays out"; exit 0; }
echo "FAULT: a group has brought Bob back with no warning, and he has the files"; exit 1
