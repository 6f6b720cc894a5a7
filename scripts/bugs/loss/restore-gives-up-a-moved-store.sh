#!/bin/bash
# A relay's store was moved to a drive after its backup. Then node.json is cut short, and `relay restore --from` is run to mend it, with the drive mounted and sound.
# The backup's settings name the old place, so restore marks an empty store there and deletes the notes of the drive. A receive is then told that the data can't be recovered,
# though all of it is on the drive. Right: it fails, or the relay keeps its lots. CONTROL=1 makes the backup after the move. GONE=1 deletes node.json. COPY=1 leaves the old store there. Needs jq.
. "${BUGS:?}/prelude.sh"
R=$W/n/relay-0
as() { BATON_HOME=$W/n/users/$1 $B "${@:2}"; }
up() { $B dev up --dir n --relays 1 >/dev/null; }; down() { $B dev down --dir n >/dev/null; }
up && down && mkdir drive && mount -t tmpfs none drive || exit 2
[ -n "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
cp -a $R/store drive/store && $B relay set --dir $R --store $W/drive/store >/dev/null && up || exit 2
[ -n "$COPY" ] || rm -r $R/store
[ -z "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
head -c 1000000 /dev/urandom > film; id=$(as alice send film --to bob --copies 1 --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] && down || exit 2
if [ -n "$GONE" ]; then rm $R/identity/node.json; else truncate -s -3 $R/identity/node.json; fi
$B relay restore --dir $R --from backup || { echo "right: restore refuses, and gives up no store"; exit 0; }
up || { echo "right: the relay does not run without its store"; exit 0; }
as bob receive $id --out in --timeout 15s 2>said; code=$?; tail -n 1 said; cmp -s film in/film && { echo "right: the relay has its lots"; exit 0; }
echo "FAULT: the relay runs empty, with $(find drive/store/lots -type f -size +1 | wc -l) lots on its mounted drive; the receive exits $code"; exit 1
