#!/bin/bash
# Promise (docs/files.md, Patterns): what --exclude matches is never sent, and "a send never opens an excluded folder".
# The package has an absolute symlink into its own folder `private`. It is sent with --follow-links --exclude private.
# Right: Bob gets nothing of `private`, or the send refuses, as it does if the pattern is spelled `private/` (CONTROL=1).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir -p film/private/contracts film/edit; echo cut >film/edit/cut.edl; echo SECRET >film/private/contracts/fees.txt
ln -s $D/film/private/contracts film/edit/docs
pattern=private; [ -z "$CONTROL" ] || pattern=private/
as alice send film --to bob --follow-links --exclude $pattern --json >out 2>err; code=$?; cat out err
[ $code = 2 ] && grep -q 'does not leave out' out err && { echo "the send is refused"; exit 0; }
[ $code = 0 ] && as bob receive $(field delivery <out) --out in >/dev/null || exit 2
grep -rl SECRET in || { echo "nothing of the excluded folder has arrived"; exit 0; }
grep -i warn out err && { echo "the sender is warned"; exit 0; }
echo "Bob has a file of the excluded folder, and the send gave no warning"; exit 1
