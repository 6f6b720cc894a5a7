#!/bin/bash
# Alice sends `film` to Bob. A Go caller then sends it with Resume set to that delivery, and an Exclude for the budget. It is told Safe, though Bob can fetch the budget (S5, U21).
# Right: it is refused. CONTROL=1 sends without Resume, which makes a new delivery. Needs go and jq.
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
	sent, err := client.Send(context.Background(), baton.SendOptions{Resume: os.Args[1], Paths: os.Args[2:3], Exclude: []string{"*.xls"}, To: baton.Who{People: os.Args[3:]}})
	fmt.Println("bytes:", sent.Bytes, "safe:", sent.Safe, "error:", err)
}
GO
go -C "${BATON_SRC:?}" build -o "$W/resume" "$W/resume.go" && "$B" dev up --dir net --relays 3 --users alice,bob,carol >/dev/null 2>&1 || exit 2
export BATON_HOME=$W/net/users/alice; mkdir film; echo cut > film/cut.mov; echo budget > film/budget.xls
id=$("$B" send film --to bob --timeout 60s --json 2>/dev/null | jq -r .delivery); [ -n "$id" ] || exit 2
[ -z "${CONTROL:-}" ] || id=
said=$(./resume "$id" film bob) || exit 2; echo "$said"; [[ $said != "bytes: 11 safe: true"* ]]
