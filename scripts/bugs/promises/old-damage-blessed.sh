#!/bin/bash
# One bit flips in a record node's own note on a delivery, while it runs commit 2609d00, which kept no checksums. After the upgrade the node sums the row as it is,
# and serves on. Right: it says that it is damaged and stops, as for the same bit after the upgrade (CONTROL=1). Needs go and jq.
set -u; B=${BATON:?set BATON to the program}; OLD=${BATON_2609D00:?}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
[ -z "${CONTROL:-}" ] || OLD=$B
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
timeout 10 "$B" record run --dir net/record-0 > log 2>&1; rc=$?
grep -i damaged log && [ $rc != 124 ] && exit 0
[ $rc = 124 ] || exit 2
echo "FAULT: the node serves on with a damaged row"; exit 1
