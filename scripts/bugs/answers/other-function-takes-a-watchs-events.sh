#!/bin/bash
# Go: one home has two watches of the same sender, each with its own folder and its own Func. The archive's Func is away, so its events wait, and its run ends. The other watch starts.
# Breaks U14 (events are taken over only if "its hooks are the same"): the other Func gets the archive's events, with the archive's path, and the archive's next run returns nil without ever hearing of the delivery.
# Right: the archive's Func gets "received". CONTROL=1 runs the archive's watch again first. Needs Go, and the checkout in $BATON_SRC.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir app; echo 1 > f; cat > app/main.go <<'G'
package main

import ("baton"; "context"; "errors"; "fmt"; "os"; "time")

func archive(_ context.Context, e baton.Event) error {
	if _, err := os.Stat("up"); err != nil { return errors.New("the catalogue is down") }
	fmt.Println("archive is told:", e.Kind, e.Path); return nil
}
func preview(_ context.Context, e baton.Event) error { fmt.Println("preview is told:", e.Kind, e.Path); return nil }

func main() {
	bob, err := baton.Open("net/users/bob")
	if err != nil { os.Exit(2) }
	hook := map[string]func(context.Context, baton.Event) error{"archive": archive, "preview": preview}[os.Args[1]]
	err = bob.Watch(context.Background(), baton.WatchOptions{From: []string{"alice"}, Out: os.Args[1], Once: true, Timeout: 20 * time.Second, Hooks: baton.Hooks{Func: hook}})
	fmt.Printf("the watch on %s returns %.40v\n", os.Args[1], err)
}
G
(cd app && go mod init app && go mod edit -require=baton@v0.0.0 -replace=baton="${BATON_SRC:?set BATON_SRC to the checkout}" && cp "$BATON_SRC/go.sum" . && go build -mod=mod -o ../program) >/dev/null 2>&1 || bad build
./program preview >/dev/null; send f --to bob >/dev/null || bad send
./program archive | tee said; grep -q 'not every event' said && [ -f archive/*/f ] || bad "no event waits"
touch up
{ [ -n "${CONTROL:-}" ] && ./program archive; ./program preview; ./program archive; } | sed "s,$W/,," | tee said
grep -q '^archive is told: received' said || { echo "FAULT: the archive's function never hears of its delivery"; exit 1; }
