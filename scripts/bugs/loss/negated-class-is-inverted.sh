#!/bin/bash
# `baton send film --exclude '[!A]*.mov'`: as in every shell, rsync, tar and git, "all clips but those of camera A". baton takes the ! for a letter, so the pattern means the opposite:
# the A clips are left out, the others are sent, and nothing is said (S5; files.md, Patterns: they "take *, ? and [...]"). `receive --only '[!A]*.mov'` likewise takes just the A clips, and exits 0.
# Right: the shell's meaning, or a refusal. CONTROL=1 writes [^A].
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
mkdir film; echo wanted > film/A001.mov; echo private > film/B001.mov; pattern='[!A]*.mov'; [ -n "${CONTROL:-}" ] && pattern='[^A]*.mov'
as alice send film --exclude "$pattern" --to bob --timeout 60s --json >sent 2>err; rc=$?
[ $rc = 2 ] && { echo "refused: $(head -1 err)"; exit 0; }
as bob receive "$(tail -1 sent | jq -r .delivery)" --out out --timeout 60s >/dev/null 2>&1 || bad "the receive"
[ "$(ls out/film)" = A001.mov ] && { echo "Bob has only A001.mov"; exit 0; }
echo "FAULT: with --exclude '$pattern' Bob has $(ls out/film), and not A001.mov"; exit 1
