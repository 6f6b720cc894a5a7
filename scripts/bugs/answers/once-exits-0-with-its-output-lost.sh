#!/bin/bash
# `watch --once --json` writes its events to a full disk, or to a reader that has gone.
# Breaks U1 (141: "the work is done, but standard output was closed") and U6: it exits 0 with no word, and no later run prints those events, so a script never learns the paths.
# Right: a code other than 0, or the line in the next run. CONTROL=1 writes to a file.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
fault=
for how in full closed; do
	echo $how > $how; D=$(send $how --to bob) || bad send; : > lines
	once(){ as bob watch --once --json --from alice --out in 2>said; }
	if [ -n "${CONTROL:-}" ]; then once >lines; rc=$?; elif [ $how = full ]; then once >/dev/full; rc=$?; else once | true; rc=${PIPESTATUS[0]}; fi
	warned=$(grep -c warning said); once >>lines
	echo "output $how: exit $rc, $warned warnings; \"received\" lines ever printed: $(grep -c $D.received lines)"
	[ $rc != 0 ] || grep -q $D.received lines || fault=1
done
as bob inbox --json >/dev/full 2>/dev/null; echo "inbox onto a full disk exits $?"
[ -z "$fault" ] || { echo FAULT; exit 1; }
