#!/bin/bash
# A relay's disk has gone read-only, so its volunteer orders a drain. The command takes the order with no warning, but it is not saved: after the disk is
# mended and the relay restarted it is an ordinary one, and takes new lots (O3: a drain outlasts restarts until --cancel). Right: it drains on, or the command says so. Needs root.
. "${BUGS:?}/prelude.sh"
send(){ as alice send "$@" --timeout 60s --json >sent 2>err || fail "send: $(tail -2 err)"; D=$(tail -1 sent | jq -r .delivery); }
up --relays 3
head -c 300000 /dev/urandom >film; send film --to bob
stop relay-0; mv net/relay-0 old; mkdir net/relay-0; mkdir disk; cp -a old/. disk; mount --bind disk net/relay-0 || fail mount
start relay-0; settle relay-0; sleep 2
[ -n "$CONTROL" ] || { cp -a disk/. ro; mount --bind ro net/relay-0; mount -o remount,bind,ro net/relay-0 || fail remount; }
"$B" relay drain --dir net/relay-0 --timeout 3s >said 2>&1; cat said
"$B" relay status --dir net/relay-0 | grep -q ^Drain || fail "no drain"
stop relay-0; [ -n "$CONTROL" ] || umount net/relay-0; start relay-0; settle relay-0; sleep 2
"$B" relay status --dir net/relay-0 >now || fail status
grep -q ^Drain now || grep -qi 'restart' said && { echo right; exit 0; }
echo "FAULT: the drain is forgotten, and the command gave no warning"; exit 1
