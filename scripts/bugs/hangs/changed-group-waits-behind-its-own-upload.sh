#!/usr/bin/env bash
# Promises: after 130 "the same command resumes" (U1); with --ref "no send with it ever makes a second delivery" (help: send).
# A send to @crew is interrupted. Someone joins the group, and the same command is run again. The package takes most of the quota.
# Expected: it ends, or it refuses and names the unfinished upload. With CONTROL=1 the group stays as it was.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol
id() { as "$1" id --json | field id; }
as q join "$("$B" network invite --dir "$N" --user q --quota 8MB --json | field invite)" >/dev/null || fail join
as q group add crew "$(id bob)" >/dev/null || fail group
rnd 6000000 Reel/a.mov
BATON_HOME=$N/users/q "$B" send Reel --to @crew --ref job-1 --limit 200kB >sent 2>log & pid=$!
await "grep -qs ^uploading log || ended $pid"
first=$(awk '/^delivery /{print $2; exit}' log)
await "as q status $first >/dev/null 2>&1"; sleep 2
kill -INT $pid; wait $pid; (($? == 130)) || fail "the send was not interrupted"
control || as q group add crew "$(id carol)" >/dev/null
TIMEOUT=25s as q send Reel --to @crew --ref job-1 >again 2>&1; code=$?
tail -n 3 again
((code == 0)) || grep -q "${first:0:12}" again && { echo "right: exit $code"; exit 0; }
grep -q 'over quota' again || fail "exit $code"
echo "the same job starts anew, never names its unfinished upload ${first:0:12}, and waits for that one's quota, which it keeps for 72 hours"; exit 1
