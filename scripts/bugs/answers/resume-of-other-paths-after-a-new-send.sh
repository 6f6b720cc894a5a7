#!/bin/bash
# Alice sends `trailer` to Bob, changes it, and sends it again. A Go caller then sends `master` with Resume set to the first delivery. It is told Safe, though `master` was never read, and
# `sent` now calls that delivery master (S1, U21; CHANGELOG: "`Resume` refuses other paths"). Right: it is refused. CONTROL=1 leaves out the second send. Needs go and jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
cat > resume.go <<'GO'
package main

import (
	"context"
	"fmt"
	"os"

	"baton"
)

func main() {
	client, err := baton.Open("")
	if err != nil {
		panic(err)
	}
	sent, err := client.Send(context.Background(), baton.SendOptions{Resume: os.Args[1], Paths: os.Args[2:3], To: baton.Who{People: os.Args[3:]}})
	fmt.Println("safe:", sent.Safe, "bytes:", sent.Bytes, "error:", err)
}
GO
go -C "${BATON_SRC:?}" build -o "$W/resume" "$W/resume.go" && "$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || exit 2
export BATON_HOME=$W/net/users/alice; echo short > trailer; head -c 1000000 /dev/urandom > master
id=$("$B" send trailer --to bob --timeout 60s --json 2>/dev/null | jq -r .delivery); [ -n "$id" ] || exit 2
[ -n "${CONTROL:-}" ] || { echo longer >> trailer; "$B" send trailer --to bob --timeout 60s >/dev/null 2>&1 || exit 2; }
said=$(./resume "$id" master bob) || exit 2; "$B" sent; echo "$said"; [[ $said != "safe: true"* ]]
