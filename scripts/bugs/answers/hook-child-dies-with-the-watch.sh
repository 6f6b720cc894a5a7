#!/bin/bash
# A hook starts its long work in the background (`ingest "$BATON_PATH" &`) and exits 0, and `watch --once` ends. The work writes a line of progress.
# Its output is a pipe that only baton read, so SIGPIPE kills it, and the event counts as taken: the package is never ingested, and nothing says so.
# With da7122e the work ends well. Breaks U17 (a command that exits 0 has taken its event; "left a child running" is allowed for), and G5.
# Right: what a hook has left running outlives baton. CONTROL=1 has the work print nothing.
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
as bob watch --once --from alice --out in --exec ./hook.sh >log 2>&1 || bad "watch: $(cat log)"
sleep 7; as bob watch --once --from alice --out in --exec ./hook.sh >>log 2>&1; cat log
[ -e ingested ] && { echo "right: the work was done"; exit 0; }
echo "FAULT: the watch exited 0, and the hook's work was killed"; exit 1
