#!/bin/bash
# A watch's hook fails once on "ended", when Bob is revoked. He is added again, and the hook takes "arrived" and "received". Later it is mended.
# The repeat of "ended" is then its last word, though the files are there. Right: "received" follows the repeat. CONTROL=1 lets the hook take "ended" at once.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
watch(){ as bob watch --once --from alice --out in --exec ./hook >/dev/null 2>&1; }
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || bad "no network"
printf '%s\n' '#!/bin/sh' '[ "$BATON_EVENT" != ended ] || [ -e mended ] || exit 1' 'echo "$BATON_EVENT" >> told' > hook; chmod +x hook; echo frame > f
[ -z "${CONTROL:-}" ] || touch mended
watch || bad "first watch"
D=$(as alice send f --to bob --json 2>/dev/null | jq -er .delivery) && as alice revoke $D --to bob >/dev/null 2>&1 || bad revoke
watch; as alice add $D --to bob >/dev/null 2>&1 || bad add
watch; watch; [ "$(grep -c received told)" = 1 ] || { echo "FAULT: before the repeat, the hook heard: $(xargs < told)"; exit 1; }
touch mended; watch && watch || bad "last watch"
echo "the hook heard: $(xargs < told)"
[ "$(tail -1 told)" = received ] && [ "$(grep -c ended told)" = 1 ] && [ "$(grep -c received told)" -le 2 ]
