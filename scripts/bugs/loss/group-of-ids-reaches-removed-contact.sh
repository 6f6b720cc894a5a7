#!/bin/bash
# Alice makes a group from the crew's list, and then imports the same list as contacts. Bob leaves, and she removes that contact. `send --to @crew` exits 0, and Bob gets the files.
# S14; guide, Name your contacts: "A send to a group fails if one of its contacts has been removed". Right: it fails, or is not for Bob. CONTROL=1 imports first.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
id(){ as "$1" id --json | jq -r .id; }
as alice contact remove bob >/dev/null && as alice contact remove carol >/dev/null || bad contacts
printf 'Name,Baton ID\nBob,%s\nCarol,%s\n' "$(id bob)" "$(id carol)" > crew.csv; echo secret > film
[ -n "${CONTROL:-}" ] && as alice contact import crew.csv >/dev/null 2>&1
as alice group add crew --file crew.csv >/dev/null && as alice contact import crew.csv >/dev/null 2>&1 && as alice contact remove Bob || bad "the names"
as alice send film --to @crew --timeout 60s --json >sent 2>err; rc=$?
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }; [ $rc = 0 ] || bad send; grep warning err
as bob receive "$(jq -r .delivery sent)" --out out --timeout 30s >/dev/null 2>&1 || { echo "Bob gets nothing"; exit 0; }
echo "FAULT: the contact Bob is removed, and a send to his group gave him the files"; exit 1
