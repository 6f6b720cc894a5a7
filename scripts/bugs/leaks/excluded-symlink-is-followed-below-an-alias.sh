#!/bin/bash
# No faults. docs/files.md: an --exclude that "leaves out something that a followed symlink leads into" gives exit code 2.
# The working folder is reached through a symlink, as /tmp is on macOS. reel/private is a symlink, and reel/docs leads into it by its absolute path.
# Right: the send is refused or leaves the file out, as in a working folder with no such symlink above it (CONTROL=1).
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
mkdir disk; ln -s disk jobs; if control; then cd disk; else cd jobs; fi
rnd 1000 reel/film; rnd 10 raid/contracts/fees; ln -s ../raid reel/private; ln -s "$PWD/reel/private/contracts" reel/docs
V=$(send reel --to bob --follow-links --exclude private)
[ -n "$V" ] || { grep -q 'does not leave out' send.log || fail send; echo "the send is refused"; exit 0; }
as bob receive $V --out got >/dev/null 2>&1 || fail receive
[ -z "$(find got -name fees)" ] || { echo "FAULT: Bob has reel/private/contracts/fees, as reel/docs/fees"; exit 1; }; echo "the file stays out"
