#!/bin/bash
# The page downloads onto a share, which stops answering. The user presses Stop, looks at the inbox, ends `baton ui` and starts it again (needs root, bindfs, curl).
# Breaks V7, U4 and U23: the row stays "running", and SIGTERM does not end the command. After a restart it prints no address, so nothing can be received elsewhere either.
# Right: the row stops, the inbox answers, and the page starts. CONTROL=1 leaves the share working.
. "${BUGS:?}/prelude.sh"
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -r '.delivery // empty' | grep .; }
up --relays 4 --users alice,bob,carol
mkdir store share; head -c 30M /dev/urandom > f; D=$(send f --to bob) || fail send
unshare -m bindfs -f store share & S=$!; P=$S
await "grep -q $W/share /proc/$S/mounts"
api(){ curl -sS -m 20 --noproxy '*' -H "Authorization: Bearer ${T:-}" "${U%%#*}api/$1" ${2:+-d "$2"} 2>/dev/null; }
ui(){ BATON_HOME=$W/net/users/bob nsenter -t $S -m "$B" ui --json >link 2>err & V=$!; P="$P $V"
	for i in $(seq 150); do U=$(jq -r .url link 2>/dev/null | head -1); [ -n "$U" ] && break; sleep .1; done
	[ -n "$U" ] && T=$(api session "{\"key\":\"${U##*key=}\"}" | jq -er .token); }
ends(){ kill $V; for i in $(seq 80); do grep -q '^State:.[SRD]' /proc/$V/status 2>/dev/null || return 0; sleep .1; done; kill -9 $V; return 1; }
row(){ api transfers | jq -r ".transfers[0].$1"; }
hang(){ [ -n "${CONTROL:-}" ] || { kill -STOP $S; sleep 2; }; }
start(){ for i in $(seq 100); do [ "$(row state) $(($(row done) > 0))" = "running 1" ] && return; sleep .1; done; fail download; }
stop(){ api transfers/1/stop '{}' >/dev/null; for i in $(seq 80); do [ "$(row state)" = stopped ] && return; sleep .1; done; return 1; }
fault=; wrong(){ echo "FAULT: $1"; fault=1; }
ui || fail page
api receive "{\"delivery\":\"$D\",\"place\":{\"text\":\"$W/share/in\"},\"limit\":\"1MB\"}" >/dev/null; start; stop || fail stop
hang; api deliveries | grep -q $D || wrong "with a stopped row on the share, the inbox gives no answer in 20 s"
kill -CONT $S; api transfers/1/resume '{}' >/dev/null; start
hang; [ -n "${CONTROL:-}" ] || within 20 '[ "$(row silent)" = true ]' || wrong "after 22 s the row does not say that its folder is silent"
stop || wrong "8 s after Stop the row is $(row state)"
ends || wrong "baton ui still runs 8 s after SIGTERM"
kill -CONT $S; sleep 2; hang
ui || { wrong "started again, baton ui prints no address in 15 s, and says: $(cat err)"; }
kill -CONT $S
[ -z "$fault" ] && echo "the page outlasts the share" || exit 1
