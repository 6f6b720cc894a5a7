#!/bin/bash
# A secret key is pasted where a file's name belongs. The error repeats it, and so may a log.
# Right: no message has the key. CONTROL=1 gives the key's file.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || { echo "setup failed"; exit 2; }
export BATON_HOME=$W/net/users/alice; key=$(cat "$BATON_HOME/key"); given=$key; [ -n "${CONTROL:-}" ] && given=$BATON_HOME/key
for command in "verify $given --network net/network.json" "verify proof --network $given" "network update $given" "send $given --dry-run"; do
	"$B" $command 2>&1 | grep -qF "${key:20}" && { echo "FAULT: ${command%% *} repeats the key"; exit 1; }
done
echo "no message has the key"
