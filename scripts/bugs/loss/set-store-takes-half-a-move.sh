#!/bin/bash
# `set --store` takes a store that lacks signed data. The delivery is then `lost`, with all its lots sound in the relay's own folder.
# HOW=running (default): the store is copied while the relay is stopped, `set --store` is run once it runs again, and a delivery comes before the restart. `drain` then says "safe to delete" (O3).
# HOW=mv: `mv store/* drive` fills the drive, and has taken the marker away, so nothing is compared. HOW=cp: the drive fills, so all lots have their names there, and half are empty.
# Right: it is refused, or the relay has the lots. CONTROL=1: the relay is restarted at once, or the drive is large enough. Needs jq.
. "${BUGS:?}/prelude.sh"
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
up --relays 2 --time-scale 10; stop relay-0 relay-1; HOW=${HOW:-running}; size=4m; [ -z "$CONTROL" -a $HOW != running ] || size=200m
mkdir drive; mount -t tmpfs -o size=$size none drive && mkdir drive/store || exit 2
name() { $B relay set --dir $R --store drive/store || { echo "right: refused"; exit 0; }; }
if [ $HOW = running ]; then cp -a $R/store/. drive/store; work; name; [ -z "$CONTROL" ] || { stop relay-0; work; }; else work; fi
head -c 8000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0
case $HOW in mv) mv $R/store/* drive/store 2>errors; head -1 errors; name;; cp) cp -a $R/store/* drive/store 2>errors; head -1 errors; name;; esac
work; start relay-1; sleep 12; $B relay status --dir $R | grep -E '^(Lots|Disk)'; verdict=$(ask alice custody $id | jq -r .verdict); echo "custody: $verdict"
said=$($B relay drain --dir $R --timeout 20s 2>&1 | tail -1); others=$(find $N/relay-1 -name '*.lot' | wc -l)
echo "$(find $R/store/lots -name '*.lot' 2>/dev/null | wc -l) lots in its folder, $others elsewhere: $said"
[[ $verdict = safe ]]
