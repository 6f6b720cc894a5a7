#!/bin/bash
# `--exclude` is given a path on the disk with a wildcard where the name of the source stands: `./day*/contract.txt` (the release da7122e left the file out) or
# `/full/path/day*/contract.txt` (left out if several paths are sent). The file is sent with no word, and the recipient reads it (S5). Right: it stays out. CONTROL=1 spells the name out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir day1; echo film > day1/a.mov; echo fees > day1/contract.txt; name='day*'; [ -n "${CONTROL:-}" ] && name=day1; seen=
for pattern in "./$name/contract.txt" "$W/$name/contract.txt"; do
  send day1 --exclude "$pattern" --to bob --again; rm -rf out; as bob receive $D --out out --timeout 60s >/dev/null 2>&1 && [ -f out/day1/a.mov ] || bad "the receive"
  [ -e out/day1/contract.txt ] && seen+=" ${pattern/$W//full}"
done
[ -z "$seen" ] && { echo "it stayed out"; exit 0; }; echo "FAULT: Bob has the file in spite of --exclude$seen"; exit 1
