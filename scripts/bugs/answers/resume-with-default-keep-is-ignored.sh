#!/bin/bash
# A file is sent with --keep 0s, and a later version follows. A Go caller resumes the first with Keep nil, which is DefaultKeep, and is told Safe with no error. The data goes at Bob's receipt
# (Go: "Other terms are applied to it, or refused after a newer send"). CONTROL=1 leaves the later version out. Needs go and jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd /; "$B" dev down --dir "$W/net" >/dev/null 2>&1; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol,dave >/dev/null 2>&1 || bad "no network"
cat > resume.go <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"baton"
)

func main() {
	client, err := baton.Open("")
	if err != nil {
		panic(err)
	}
	expires, _ := time.ParseDuration(os.Args[2])
	sent, err := client.Send(context.Background(), baton.SendOptions{Resume: os.Args[1], Expires: expires, Paths: []string{"film"}, To: baton.Who{People: []string{"bob"}}})
	fmt.Println("safe:", sent.Safe, "expires:", !sent.Expires.IsZero(), "error:", err)
}
GO
go -C "${BATON_SRC:?}" build -o "$W/resume" "$W/resume.go" || bad build
send(){ as alice send film --to bob --timeout 60s --json "$@" 2>err | jq -r .delivery; }
echo cut 1 > film; first=$(send --keep 0s); [ -n "$first" ] || bad send
[ -n "${CONTROL:-}" ] || { echo a longer cut > film; send >/dev/null; }
said=$(BATON_HOME=$W/net/users/alice ./resume "$first" 0s) || bad resume; echo "$said"; [[ $said == "safe: true"* ]] || exit 0
as bob receive "$first" --out out >/dev/null 2>&1 || bad receive; sleep 10
as alice add "$first" --to carol >/dev/null && { echo "it is kept"; exit 0; }
echo "FAULT: the resume asked for 24 h, and the data is gone after 10 s"; exit 1
