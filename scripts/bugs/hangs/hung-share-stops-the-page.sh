#!/bin/bash
# The page downloads onto a share, which stops answering. The user presses Stop, looks at the inbox, ends `baton ui` and starts it again (needs root, bindfs, curl).
# Breaks V7, U4 and U23: the row stays "running", and SIGTERM does not end the command. After a restart it prints no address, so nothing can be received elsewhere either.
# Right: the row stops, the inbox answers, and the page starts. CONTROL=1 leaves the share working.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er .delivery; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir store share; head -c 30M /dev/urandom > f; D=$(send f --to bob) || bad send
unshare -m bindfs -f store share & S=$!; P=$S
for i in $(seq 50); do grep -q "$W/share" /proc/$S/mounts && break; sleep .1; done; [ $i = 50 ] && bad bindfs
api(){ curl -sS -m 20 --noproxy '*' -H "Authorization: Bearer ${T:-}" "${U%%#*}api/$1" ${2:+-d "$2"} 2>/dev/null; }
ui(){ BATON_HOME=$W/net/users/bob nsenter -t $S -m "$B" ui --json >link 2>err & V=$!; P="$P $V"
	for i in $(seq 150); do U=$(jq -r .url link 2>/dev/null | head -1); [ -n "$U" ] && break; sleep .1; done
	[ -n "$U" ] && T=$(api session "{\"key\":\"${U##*key=}\"}" | jq -er .token); }
ends(){ kill $V; for i in $(seq 80); do grep -q '^State:.[SRD]' /proc/$V/status 2>/dev/null || return 0; sleep .1; done; kill -9 $V; return 1; }
row(){ api transfers | jq -r ".transfers[0].$1"; }
hang(){ [ -n "${CONTROL:-}" ] || { kill -STOP $S; sleep 2; }; }
start(){ for i in $(seq 100); do [ "$(row state) $(($(row done) > 0))" = "running 1" ] && return; sleep .1; done; bad download; }
stop(){ api transfers/1/stop '{}' >/dev/null; for i in $(seq 80); do [ "$(row state)" = stopped ] && return; sleep .1; done; return 1; }
fault=; fail(){ echo "FAULT: $1"; fault=1; }
ui || bad page
api receive "{\"delivery\":\"$D\",\"place\":{\"text\":\"$W/share/in\"},\"limit\":\"1MB\"}" >/dev/null; start; stop || bad stop
hang; api deliveries | grep -q $D || fail "with a stopped row on the share, the inbox gives no answer in 20 s"
kill -CONT $S; api transfers/1/resume '{}' >/dev/null; start
hang; [ -n "${CONTROL:-}" ] || { sleep 4; [ "$(row silent)" = true ] || fail "after 6 s the row does not say that its folder is silent"; }
stop || fail "8 s after Stop the row is $(row state)"
ends || fail "baton ui still runs 8 s after SIGTERM"
kill -CONT $S; sleep 2; hang
ui || { fail "started again, baton ui prints no address in 15 s, and says: $(cat err)"; }
kill -CONT $S
[ -z "$fault" ] && echo "the page outlasts the share" || exit 1
