#!/bin/bash
# Go: a Send with HashList has handed off, and its list is missing, as after a stop while it was made. The source is then edited, and the call is repeated with Resume.
# It returns the first delivery as safe, and writes for it a hash list of files that were never sent (V13, U21).
# Right: a list of what was sent, or an error and no list. CONTROL=1 leaves the source alone. Needs Go, and the checkout in $BATON_SRC.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir app film; head -c 3M /dev/zero > film/cut.mov; echo "version 1" > film/notes.txt
cat > app/main.go <<'G'
package main

import ("baton"; "context"; "fmt"; "os")

func main() {
	alice, _ := baton.Open("net/users/alice")
	o := baton.SendOptions{Paths: []string{"film"}, To: baton.Who{People: []string{"bob"}}, HashList: "sent.mhl"}
	if len(os.Args) > 1 { o.Resume = os.Args[1] }
	sent, err := alice.Send(context.Background(), o)
	fmt.Println(sent.Delivery, "safe:", sent.Safe, "error:", err)
}
G
(cd app && cp "${BATON_SRC:?}/go.sum" . && sed 's/^module .*/module app/' "$BATON_SRC/go.mod" > go.mod && go mod edit -require=baton@v0.0.0 -replace=baton="$BATON_SRC" && go build -mod=mod -o ../send .) || bad "no build"
./send > first || bad "the send"; D=$(cut -d' ' -f1 first); grep -q 'error: <nil>' first || bad "the send"
rm sent.mhl # as if it had been stopped before the list was whole
[ -n "${CONTROL:-}" ] || echo "version 2, which is longer" > film/notes.txt
./send $D | tee second; [ -e sent.mhl ] || { echo "no list was written"; exit 0; }
as bob receive $(cut -d' ' -f1 second) --out out --mhl got.mhl --timeout 60s || bad "the receive"
sums(){ grep -o '>[0-9a-f]\{16\}</xxh64' $1; }
[ "$(sums sent.mhl)" = "$(sums got.mhl)" ] && { echo "the list is of what was sent"; exit 0; }
echo "FAULT: Send returned no error, and its hash list is of other bytes than the recipient signed for"; exit 1
