#!/bin/bash
# A file is sent with no expiry, and a rerun gives it one. A later version follows. A Go caller resumes the first with no expiry, and is told Safe with no error, but it still expires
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
echo cut 1 > film; first=$(send); [ -n "$first" ] && [ "$(send --expires 1h)" = "$first" ] || bad send
[ -n "${CONTROL:-}" ] || { echo a longer cut > film; send >/dev/null; }
said=$(BATON_HOME=$W/net/users/alice ./resume "$first" 0s) || bad resume; echo "$said"; [[ $said != "safe: true expires: true"* ]]
