#!/bin/bash
# Limit: commit 2609d00 kept no checksums, so a bit that flipped in a record node's row before the upgrade is not found.
# Right: the upgraded node takes the row as it is, and stops as damaged when the same bit flips afterwards. Needs go and jq.
. "${BUGS:?}/prelude.sh"
OLD=${BATON_2609D00:?}
cat > note.go <<'GO'
package main

import (
	"bytes"
	"os"

	bolt "go.etcd.io/bbolt"
)

// It flips the bit in the file itself, as a disk would, so that no commit shows.
func main() {
	db, err := bolt.Open(os.Args[1], 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		panic(err)
	}
	tx, _ := db.Begin(false)
	key, value := tx.Bucket([]byte("notes")).Cursor().First()
	row := append(bytes.Clone(key), value...)
	flipped := bytes.Clone(row)
	flipped[len(row)-1] ^= 1
	data, _ := os.ReadFile(os.Args[1])
	if err := os.WriteFile(os.Args[1], bytes.ReplaceAll(data, row, flipped), 0); err != nil {
		panic(err)
	}
}
GO
go -C "${BATON_SRC:?}" build -o "$W/flip" "$W/note.go" && "$OLD" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || exit 2
head -c 100000 /dev/urandom > f; BATON_HOME=$W/net/users/alice "$OLD" send f --to bob --timeout 60s >/dev/null 2>&1 || exit 2
"$OLD" dev down --dir net >/dev/null && ./flip "$(find net/record-0 -name '*.db' | head -1)" || exit 2
timeout 10 "$B" record run --dir net/record-0 > log 2>&1
[ $? = 124 ] || { cat log; echo "FAULT: the node does not take the old store"; exit 1; }
./flip "$(find net/record-0 -name '*.db' | head -1)" || exit 2
timeout 60 "$B" record run --dir net/record-0 > log 2>&1; rc=$?
grep 'in an epoch' log && { echo "FAULT: the node starts with a row that was damaged after the upgrade"; exit 1; }
grep -i damaged log && [ $rc != 124 ] && exit 0
[ $rc = 124 ] || exit 2
echo "FAULT: the node serves on with a row that was damaged after the upgrade"; exit 1
