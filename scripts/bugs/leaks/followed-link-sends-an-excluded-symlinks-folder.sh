#!/bin/bash
# Promise (docs/files.md): "A send never reads a file in an excluded folder". `private` is a symlink to a RAID's folder, and `docs` leads into that folder.
# Right: with --follow-links --exclude private, Bob gets nothing of it, or the send refuses, as it does if `private` is a plain folder (CONTROL=1).
# With CASE=paths, `private` is a plain folder and one of several paths, as `baton send *` gives them; its control writes `./private`. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave,erin >/dev/null || exit 2
mkdir -p film raid/legal/contracts; echo cut >film/cut.edl; echo SECRET >raid/legal/contracts/fees.txt
pattern=private
if [ "$CASE" = paths ]; then pattern=${CONTROL:+./}private; mv raid/legal private; ln -s private/contracts docs; what="film docs private --name P"
else ln -s $D/raid/legal film/private; ln -s $D/film/private/contracts film/docs; what="film --follow-links"; fi
[ -z "$CONTROL" -o -n "$CASE" ] || { rm film/private; mv raid/legal film/private; }
id=$(send alice $what --to bob --exclude $pattern) || { as alice send $what --to bob --exclude $pattern --dry-run 2>&1 | grep 'does not leave out' && exit 0; exit 2; }
as bob receive $id --out in >/dev/null || exit 2
grep -rl SECRET in || exit 0
echo "Bob has a file of the excluded folder, after $(grep -ci warn said) warnings"; exit 1
