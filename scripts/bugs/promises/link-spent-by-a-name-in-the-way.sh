#!/bin/bash
# A receive by link exits 5, since another file has the package's name. It wrote nothing, yet the link then works on no other machine (A5, V4).
# Right: the link is still unused. CONTROL=1 leaves the first try out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
"$B" dev up --dir net --relays 3 --users alice >/dev/null 2>&1 || setup "dev up"
echo film > film; L=$(as alice send film --to-link North --json 2>/dev/null | jq -r '.links[0].link'); [ -n "$L" ] || setup send
mkdir -p in/film; echo mine > in/film/notes
[ -n "${CONTROL:-}" ] || { as laptop receive "$L" --out in >/dev/null 2>&1; [ $? = 5 ] || setup "the first try"; }
as desk receive "$L" --out got >/dev/null 2>err && { echo "right: the link works on the other machine"; exit 0; }
echo "FAULT: $(grep -m1 ^baton: err)"; exit 1
