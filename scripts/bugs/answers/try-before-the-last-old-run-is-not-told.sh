#!/bin/bash
# docs/scripting.md: a moved hook gets the events "of a try in the new DIR without these hooks".
# Bob tries a new folder by hand, his usual watch runs once more on the old one, and he then moves it.
# Right: the hook hears of the copy in the new folder. CONTROL=1 leaves out the run in between.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_EVENT_ID $BATON_PATH" >>%s/heard\n' $W >hook; chmod +x hook; touch heard
watch() { as bob watch --once --from alice "$@"; }
watch --out old --exec ./hook || exit 2
echo film >reel; send alice reel --to bob >/dev/null || exit 2
watch --out new || exit 2
[ -n "$CONTROL" ] || watch --out old --exec ./hook || exit 2
watch --out new --exec ./hook || exit 2
cat heard; grep -q "^received .*/new/" heard
