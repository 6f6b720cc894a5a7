#!/bin/bash
# `--exclude` is a path with a wildcard in its beginning, and matches the source's path just as it was typed. But a folder at or after the wildcard is a link (drives/raid -> a mount).
# The file is sent with no word, and the recipient reads it (S5; files.md, Patterns: "also with wildcards in its beginning"). Right: it stays out. CONTROL=1 has a folder for the link.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=; CONTROL=${CONTROL:-}
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tee "$W/sent" | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir -p drives mount/film; echo film > mount/film/a.mov; echo fees > mount/film/contract.txt; seen=
if [ -n "$CONTROL" ]; then mv mount drives/raid; else ln -s "$W/mount" drives/raid; fi
for pattern in "$W/drives/*/film/contract.txt" "drives/*/film/contract.txt"; do
  send "${pattern%%\**}raid/film" --exclude "$pattern" --to bob --again 2>err; grep -i 'exclude' err; rm -rf out
  as bob receive $D --out out --timeout 60s >/dev/null 2>&1 && [ -f out/film/a.mov ] || bad "the receive"
  [ -e out/film/contract.txt ] && seen+=" ${pattern/$W//full}"
done
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file in spite of --exclude$seen"; exit 1
