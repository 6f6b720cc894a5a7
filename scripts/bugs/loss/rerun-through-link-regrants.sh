#!/bin/bash
# The very same send is run again in the same folder, which the shell had first reached through a symbolic link (as /projects -> /mnt/raid, and then from
# cron or sudo). It makes a second delivery beside the sound one, with no word, and the recipient who was revoked gets the files (S8, S10).
# Right: it reports the first delivery. CONTROL=1 goes through the link both times.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir -p raid/film; echo picture > raid/film/cut.mov; ln -s raid projects
cd projects; send film --to bob,carol; first=$D; as alice revoke $D --to bob >/dev/null || bad "the revocation"
[ -n "${CONTROL:-}" ] || cd -P .
send film --to bob,carol; as bob receive $D --out "$W/out" --timeout 60s; rc=$?
[ $D = $first ] && [ $rc = 3 ] && { echo "one delivery, and bob stays revoked"; exit 0; }
echo "FAULT: the same command in the same folder made a second delivery, and revoked bob's receive exits $rc"; exit 1
