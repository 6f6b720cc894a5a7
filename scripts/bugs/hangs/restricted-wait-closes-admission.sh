#!/bin/bash
# Plain use, true timers. Twelve relays. One user sends two films with --volunteers to four of them; the second waits until the first is collected.
# A minute later nobody else can send anything, not even 6 bytes: "the network is full", though eight relays are empty and the four are half empty.
# That lasts up to a day (C18: "No few members close admission"). Right: the small send is handed off, as at da7122e.
# CONTROL=1: no second film waits. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
$B dev up --dir $N --relays 12 --capacity 50MB --users alice,bob,carol >/dev/null || exit 2
printf 'volunteer-%d\n' 0 1 2 3 > v; head -c 25000000 /dev/urandom > one; head -c 25000000 /dev/urandom > two; echo hello > note
as carol send one --to bob --volunteers v --timeout 30s >/dev/null 2>said || { cat said; exit 2; }
if [ -z "$CONTROL" ]; then
	BATON_HOME=$N/users/carol $B send two --to bob --volunteers v >/dev/null 2>waits & waiting=$!
	sleep 80; kill -0 $waiting || { cat waits; exit 2; }; grep waiting waits | tail -1 | cut -c1-250
fi
as alice send note --to bob --timeout 30s >/dev/null 2>said; rc=$?
echo "relays hold $(find $N -name '*.lot' -printf '%s\n' | awk '{n+=$1} END {print int(n/1e6)}') MB of 600; a send of 6 bytes exits $rc: $(grep -v hint said | tail -1 | cut -c1-200)"
[ $rc = 0 ] || exit 1
