#!/bin/bash
# Go: Watch with Once, under an Observer with a Timeout (as in scripting.md's example), and a hook whose copy takes longer than that.
# Breaks U14 and U3 ("The time in which a hook's program runs does not count"): the hook is killed at work, in every run, so the event is never taken.
# Right: it ends, as under Wait and `watch --timeout`. CONTROL=1 gives the same time as WatchOptions.Timeout. Needs Go, and the checkout in $BATON_SRC.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
printf '#!/bin/sh\n[ $BATON_EVENT = received ] || exit 0\necho begun >> told; sleep 9; echo ended >> told\n' > hook; chmod +x hook
mkdir app; echo 1 > f; cat > app/main.go <<'G'
package main

import ("baton"; "context"; "fmt"; "os"; "time")

func main() {
	bob, _ := baton.Open("net/users/bob")
	observer, o := baton.Observer{Timeout: 5 * time.Second}, baton.WatchOptions{From: []string{"alice"}, Out: "in", Once: true, Hooks: baton.Hooks{Exec: "./hook"}}
	if os.Getenv("CONTROL") != "" { observer.Timeout, o.Timeout = 0, observer.Timeout }
	ctx, stop := baton.Observe(context.Background(), observer)
	defer stop()
	fmt.Println("Watch returns:", bob.Watch(ctx, o))
}
G
(cd app && go mod init app && go mod edit -require=baton@v0.0.0 -replace=baton="${BATON_SRC:?set BATON_SRC to the checkout}" && cp "$BATON_SRC/go.sum" . && go build -mod=mod -o ../program) >/dev/null 2>&1 || bad build
send f --to bob >/dev/null || bad send
./program; ./program; grep -q begun told || bad "the hook never ran"
echo "the hook has: $(xargs < told)"; grep -q ended told || { echo FAULT; exit 1; }
