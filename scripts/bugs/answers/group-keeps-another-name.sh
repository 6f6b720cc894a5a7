#!/bin/bash
# `group add crew grader` stores not that name, but the first name in the alphabet that the same id has. So when the contact "grader" is removed, or gets a
# new id as after a stolen key, a send to @crew neither fails nor follows: it exits 0 and the old key gets the files (S14, U10). A second name comes from
# any import of a crew list. Right: the group holds the name that was given. CONTROL=1 leaves the second name out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
old=$(as bob id --json | jq -r .id); new=$(as carol id --json | jq -r .id); echo secret > film
{ as alice contact remove bob && as alice contact remove carol && as alice contact add grader $old; } >/dev/null || bad "contacts"
[ -n "${CONTROL:-}" ] || { printf 'Name;Baton ID\nBob Miller;%s\n' $old > crew.csv; as alice contact import crew.csv >/dev/null || bad "the import"; }
as alice group add crew grader && as alice contact remove grader && as alice contact add grader $new || bad "the group"
send film --to @crew
as bob receive $D --out old --timeout 60s; was=$?; as carol receive $D --out new --timeout 60s; now=$?
[ $was = 3 ] && [ $now = 0 ] && { echo "the group followed its contact"; exit 0; }
echo "FAULT: the replaced key's receive exits $was, and the contact's present key's exits $now"; exit 1
