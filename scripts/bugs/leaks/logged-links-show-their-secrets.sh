#!/bin/bash
# Promise (Go, Link): a link's "secrets are left out when it is printed or logged".
# A Go program sends to a link with a passphrase. It logs Handoff.Links with slog's JSON handler, and prints one link with %#v.
# Right: neither line has the link or its passphrase, as with the text handler and %+v (CONTROL=1). Needs go, and BATON_SRC.
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
cat >main.go <<'G'
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"baton"
)

func main() {
	client, err := baton.Open("")
	if err != nil {
		panic(err)
	}
	to := baton.Who{Links: []string{"North"}, LinkPassphrase: true}
	sent, err := client.Send(context.Background(), baton.SendOptions{Paths: []string{"reel"}, To: to})
	if err != nil {
		panic(err)
	}
	log, verb := slog.New(slog.NewJSONHandler(os.Stdout, nil)), "%#v\n"
	if os.Getenv("CONTROL") != "" {
		log, verb = slog.New(slog.NewTextHandler(os.Stdout, nil)), "%+v\n"
	}
	log.Info("sent", "links", sent.Links)
	fmt.Printf(verb, sent.Links[0])
}
G
echo "{\"Replace\":{\"${BATON_SRC:?}/cmd/logger/main.go\":\"$W/main.go\"}}" >overlay.json
go -C $BATON_SRC build -trimpath -overlay $W/overlay.json -o $W/logger ./cmd/logger || exit 2
echo 1 >reel; BATON_HOME=$N/users/alice ./logger >log && [ $(grep -c North log) = 2 ] || exit 2
count=$(grep 'baton-link-' log | grep -ci 'passphrase"\?:')
grep -q 'baton-link-' log || { echo "the log has no secret"; exit 0; }
echo "$count of the 2 lines have both the unused link and its passphrase"; exit 1
