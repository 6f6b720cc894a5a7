#!/bin/bash
# --exclude with a full path also leaves out files that the path does not name: /…/film/*/*.wav drops film/mix.wav, and /…/film/film/cache drops film/cache.
# The send exits 0 with no word, and the recipient signs for a package that lacks them (files.md: Patterns; S5, BR3). Right: a full path matches only what a
# shell would match with it. CONTROL=1 spells the same files out.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
mkdir -p film/{reel1,cache,film/cache}; for f in picture.mov mix.wav reel1/scratch.wav cache/keep film/cache/junk; do echo $f > film/$f; done
if [ -n "${CONTROL:-}" ]; then send film --to bob --exclude "$W/film/reel1/scratch.wav" --exclude junk
else send film --to bob --exclude "$W/film/*/*.wav" --exclude "$W/film/film/cache"; fi
as bob receive $D --out out --timeout 60s || bad "the receive"
[ -e out/film/reel1/scratch.wav ] || [ -e out/film/film/cache/junk ] && { echo "FAULT: an excluded file was sent"; exit 1; }
lost=; for f in mix.wav cache/keep; do [ -f out/film/$f ] || lost+=" film/$f"; done
[ -z "$lost" ] && { echo "only the named files were left out"; exit 0; }; echo "FAULT: delivered and signed for without$lost, which no --exclude names"; exit 1
