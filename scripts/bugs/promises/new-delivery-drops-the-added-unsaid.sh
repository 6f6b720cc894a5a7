#!/bin/bash
# Promise (docs/reference.md, Run a send again): "A new delivery does not go to people whom you added ... with `add`. The send names them."
# Carol is added, both sign, a file changes, and the same send is run again. AGAIN=1: nobody signs, and the send has --again.
# Right: the send names Carol, as it does if nobody has signed (CONTROL=1).
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
mkdir film; echo 1 >film/a
id=$(as alice send film --to bob --json | field delivery) && as alice add $id --to carol >/dev/null || exit 2
flag=
if [ -n "$CONTROL" ]; then :; elif [ -n "$AGAIN" ]; then flag=--again
else as bob receive $id --out b >/dev/null && as carol receive $id --out c >/dev/null || exit 2; fi
echo corrected >film/a
as alice send film --to bob $flag >out 2>&1 || exit 2; cat out
grep -q carol out && { echo "the send names Carol"; exit 0; }
echo "the new delivery leaves Carol out, and the send does not say so"; exit 1
