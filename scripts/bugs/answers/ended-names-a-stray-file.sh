#!/bin/bash
# Someone looks into a delivery's folder while a watch fills it, and the file manager leaves a .DS_Store (or Thumbs.db). The sender cancels.
# The hook gets `ended` with BATON_PATH = that .DS_Store, which says that the package is here under its final name (U15: a hook hears only what is so).
# Right: no path, since nothing arrived. CONTROL=1 leaves no such file.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ as alice send "$@" --timeout 60s --json 2>/dev/null | jq -er 'select(.delivery).delivery' | tail -1; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad network
head -c 20M /dev/urandom > film; D=$(send film --to bob) || bad send
printf '#!/bin/sh\necho "$BATON_EVENT path=$BATON_PATH" >> %s/events\n' "$W" > hook.sh; chmod +x hook.sh
BATON_HOME=$W/net/users/bob "$B" watch --from alice --out in --every 500ms --limit 300kB --exec ./hook.sh >log 2>&1 & P=$!
for _ in $(seq 200); do place=$(dirname in/*/.baton-*); [ -d "$place" ] && break; sleep .1; done; [ -d "$place" ] || bad "no download"
[ -n "${CONTROL:-}" ] || echo finder > "$place/.DS_Store"
kill $P; wait $P; P=; as alice cancel "$D" >/dev/null 2>&1 || bad cancel
as bob watch --once --from alice --out in --exec ./hook.sh; cat events; find in
grep -q ^ended events || bad "no end"
grep -q '^ended path=.' events && { echo "FAULT: the hook is told of a package that never arrived"; exit 1; }; exit 0
