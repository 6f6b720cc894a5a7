#!/bin/bash
# A send is run again by another way to the same folder, where the link is the folder itself (~/film -> /mnt/raid/film). It makes a second delivery, exits 0,
# and the recipient who was revoked gets the files (S8, S10). Right: it reports the first delivery, as it does for a link above the folder. CONTROL=1 uses such a link.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir -p raid/film desk; head -c 300000 /dev/urandom > raid/film/a.mov; ln -s "$W/raid/film" desk/film; ln -s raid above
send $([ -n "${CONTROL:-}" ] && echo above/film || echo desk/film) --to bob --to carol; first=$D
as alice revoke $D --to carol >/dev/null || bad revoke
send raid/film --to bob --to carol
as carol receive $D --out out --timeout 60s; rc=$?
[ $D = $first ] && [ $rc = 3 ] && { echo "one delivery, and Carol stays out"; exit 0; }
echo "FAULT: the deliveries are ${first:0:8} and ${D:0:8}, and the revoked Carol's receive exits $rc"; exit 1
