#!/bin/bash
# Promise U14 (docs/scripting.md, Events): "Something that happens again gets a new id". Hooks drop repeats by the id.
# Bob runs his watch on a spare folder for a while, and then on the main one again, which fetches the delivery anew.
# Right: each `received` with a path of its own has an id of its own. CONTROL=1 leaves the spare folder out. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_EVENT_ID $BATON_PATH" >>%s/heard\n' $W >hook; chmod +x hook; touch heard
watch() { as bob watch --once --from alice "$@"; }
watch --out main --exec ./hook || exit 2
echo film >reel; send alice reel --to bob >/dev/null || exit 2
[ -n "$CONTROL" ] || watch --out spare --exec ./hook || exit 2
watch --out main --exec ./hook || exit 2
count() { grep ^received heard | cut -d' ' -f$1 | sort -u | wc -l; }
cat heard; echo "received at $(count 3) paths, under $(count 2) ids"; [ $(count 3) = $(count 2) ]
