#!/bin/bash
# During a download the drive is mounted on --out (HOW=mount; the user had forgotten it), or that folder is renamed and made anew (HOW=rename), or it is a link that
# is pointed at the next day's folder (HOW=link). The receive signs, exits 0 and prints a path at which the package never was. With a mount, the files lie hidden beneath the drive.
# V1; files: "A receipt means that all of the package was under its final name at one moment". Right: exit 5, or a path that has the files. CONTROL=1 leaves the folder alone.
# WATCH=1 shows the same in the event `received` of a watch.
. "${BUGS:?}/prelude.sh"
HOW=${HOW:-mount}
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
up --relays 3 --users alice,bob
mkdir film monday tuesday; head -c 10000000 /dev/urandom > film/master.mov
if [ $HOW = link ]; then ln -s monday ingest; else mkdir ingest; fi
D=$(as alice send film --to bob 2>/dev/null | jq -r .delivery); [ ${#D} -gt 20 ] || fail send
how=(receive "$D"); [ -n "${WATCH:-}" ] && how=(watch --once --from alice)
as bob "${how[@]}" --out ingest --limit 2MB >got 2>err & P=$!
until [ -n "$(find ingest/ -name ready 2>/dev/null)" ]; do kill -0 $P 2>/dev/null || fail "too quick"; sleep .1; done
[ -n "${CONTROL:-}" ] || case $HOW in mount) mount -t tmpfs drive ingest;; rename) mv ingest old && mkdir ingest;; link) ln -sfn tuesday ingest;; esac || fail trigger
wait $P; rc=$?; path=$(jq -r 'select(.path).path' got | tail -1); state=$(as alice status "$D" | jq -r .state)
echo "exit $rc, the delivery is $state, path: ${path#"$W"/}"
[ $rc != 0 ] && [ "$state" != delivered ] && { echo "it failed, and did not sign: $(tail -1 err)"; exit 0; }
cmp -s film/master.mov "$path/master.mov" && { echo "the files are at that path"; exit 0; }
grep warning err; echo "FAULT: signed, but nothing is or was at that path; files in sight: $(find ingest/ old monday tuesday -name master.mov 2>/dev/null | xargs)"; exit 1
