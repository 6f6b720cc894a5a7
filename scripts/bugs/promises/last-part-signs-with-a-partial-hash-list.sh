#!/bin/bash
# Promise (docs/reference.md, Write a hash list): the list has "each file's path, size, time and XXH64 hash".
# Bob takes a package in two parts, each with the same --mhl. The second makes the folder whole, so it hashes all files, signs, and reports the whole package.
# Right: the list has both files, as it does if the second receive has no --only (CONTROL=1).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir film; echo picture >film/a.mov; echo sound >film/b.wav
id=$(as alice send film --to bob --json | field delivery) && as bob receive $id --out in --only b.wav --mhl film.mhl || exit 2
only=(--only a.mov); [ -z "$CONTROL" ] || only=()
as bob receive $id --out in "${only[@]}" --mhl film.mhl --json >out; cat out
[ $(field complete <out)$(field bytes <out) = True14 ] || exit 2
[ $(grep -c '<path' film.mhl) = 2 ] && { echo "the list has both files"; exit 0; }
echo "the receive reports the whole package, but its hash list has lost b.wav"; exit 1
