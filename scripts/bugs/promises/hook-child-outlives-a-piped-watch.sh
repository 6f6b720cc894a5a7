#!/bin/bash
# The standard error of `watch --once` is a pipe. A hook starts its long work in the background and exits 0, and the watch ends. The work then writes a line.
# Right: the work is done, and its line is in the log (U17). CONTROL=1 has the work print nothing.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er 'select(.delivery).delivery' | tail -1; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad network
echo film > film; send film --to bob >/dev/null || bad send
say='echo copying'; [ -n "${CONTROL:-}" ] && say=:
cat > ingest.sh <<E
#!/bin/sh
sleep 5; $say; cp "\$1" "$W/ingested"
E
cat > hook.sh <<E
#!/bin/sh
[ "\$BATON_EVENT" = received ] || exit 0
nohup "$W/ingest.sh" "\$BATON_PATH" &
E
chmod +x ingest.sh hook.sh
as bob watch --once --from alice --out in --exec ./hook.sh >/dev/null 2> >(cat >log) || bad "watch: $(cat log)"
for _ in $(seq 300); do [ -e ingested ] && { [ "$say" = : ] || grep -q copying log; } && break; sleep .1; done 2>/dev/null; cat log
[ -e ingested ] && { [ "$say" = : ] || grep -q copying log; } && { echo "right: the work was done"; exit 0; }
echo "FAULT: the watch exited 0, and the hook's work was killed, or its output lost"; exit 1
