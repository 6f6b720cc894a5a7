#!/bin/bash
# Promise (docs/reference.md, Lists of recipients): nobody is dropped silently; only lines that start with "# " are comments.
# Rows are pasted from a spreadsheet, so tabs part the cells. Carol's first cell is "########", as a spreadsheet shows a date that does not fit.
# Right: Carol is a recipient, or the list is refused, as it is with commas (CONTROL=1).
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
bob=$(as bob id --json | field id) && carol=$(as carol id --json | field id) || exit 2
printf 'Due\tName\tID\r\n1/9/2027\tbob\t%s\r\n########\tcarol\t%s\r\n' $bob $carol >crew.txt
[ -z "$CONTROL" ] || sed -i 's/\t/,/g' crew.txt
echo 1 >reel
as alice send reel --to-file crew.txt --json >out 2>err; code=$?; cat out err
[ $code = 2 ] && grep -q 'line 3' out err && { echo "the list is refused"; exit 0; }
[ $code = 0 ] && as alice status $(field delivery <out) --json >status && grep -q $bob status || exit 2
grep -q $carol status && { echo "Carol is a recipient"; exit 0; }
echo "Carol's row is dropped, with exit 0 and no warning"; exit 1
