#!/bin/bash
# An ingest hook fails once on `arrived` (its chat server is away), and then takes `received`, on which it moves the package into the library.
# The next run repeats `arrived`, and then `received` too, whose path is gone. The hook fails on that in every run, for ever: a false hook_failed,
# and `watch --once` never exits 0 again. With da7122e only `arrived` is repeated. Breaks U15 (a hook hears only what is so) and U17.
# Right: `received` does not undo `arrived`, so it is not repeated, or its repeat ends. CONTROL=1 has the hook not fail.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er 'select(.delivery).delivery' | tail -1; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad network
echo film > film; send film --to bob >/dev/null || bad send; mkdir library
cat > hook.sh <<E
#!/bin/sh
cd "$W"; echo "\$BATON_EVENT" >> events
case \$BATON_EVENT in arrived) [ ! -e away ];; received) mv "\$BATON_PATH" library/;; esac
E
chmod +x hook.sh; [ -n "${CONTROL:-}" ] || touch away
for run in 1 2 3 4; do : > events; as bob watch --once --from alice --out in --exec ./hook.sh >log 2>&1; rc=$?; echo "run $run: exit $rc:" $(cat events); rm -f away; done
[ -e library/film ] || bad "not ingested"
[ $rc = 0 ] || { echo "FAULT: one passing failure on arrived makes every later run fail"; exit 1; }
