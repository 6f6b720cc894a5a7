#!/bin/bash
# Promise: the hash list must be outside the package, and a rerun makes no second delivery beside a healthy one.
# The package is a folder of symlinks, sent with --follow-links. --mhl names a file in a folder that one of them leads to.
# Right: that place is refused, or the rerun reports the first delivery. CONTROL=1 puts the list elsewhere.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir -p film raid/reel1; echo 1 >raid/reel1/a; ln -s $D/raid/reel1 film/reel1
list=raid/reel1/film.mhl; [ -z "$CONTROL" ] || list=film.mhl
for run in 1 2 3; do
  as alice send film --to bob --follow-links --mhl $list; code=$?
  [ $run$code = 12 ] && { echo "the place is refused"; exit 0; }; [ $code = 0 ] || exit 2
done
count=$(as alice sent --json | grep -c in_custody)
[ $count = 1 ] && { echo "one delivery"; exit 0; }
echo "three runs of one command have made $count live deliveries: each sends the last one's hash list"; exit 1
