#!/bin/bash
# A recipient takes four reels of one delivery at once, each with its own `receive --only reelN`, into one new folder. Each run finds the package's name
# free, checks its own files once more, and only then renames. The loser exits 5 ("file exists") after its whole download.
# Promises: U2 (any number of commands may run at once), V5 (where part of the package is there, a receive adds what is missing).
# Right: the loser merges, and all exit 0. It is a race, so it tries up to 30 times. CONTROL=1 runs them one after another.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 4 --users alice,bob >/dev/null 2>&1 || setup "dev up"
python3 -c '
import os
for r in range(1, 5):
    os.makedirs(f"film/reel{r}")
    for i in range(1500): open(f"film/reel{r}/{i}.dpx", "wb").write(os.urandom(100))'
for n in $(seq $([ -n "${CONTROL:-}" ] && echo 5 || echo 30)); do
  D=$(as alice send film --to bob --again --timeout 60s --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || setup send
  for r in 1 2 3 4; do { as bob receive "$D" --out out --only reel$r --timeout 60s >/dev/null 2>err$r; echo $? > code$r; } & [ -z "${CONTROL:-}" ] || wait; done; wait
  if grep -qx 5 code?; then
    grep -h '^baton:' err?; as alice status "$D" --json | jq -c '.recipients[]|{name,state,percent}'
    echo "FAULT: in try $n the four receives exited with" $(cat code?); exit 1
  fi
  ! grep -vqx 0 code? || setup "a receive failed otherwise"; rm -rf out
done
echo "right: every receive exited 0"
