#!/bin/bash
# Promise (docs/reference.md, Lists of recipients): baton refuses "a name that you already use for another id".
# A crew list is imported. One person's key is stolen, and the contact gets the new id. The old list is then used with --to-file.
# FORM=comma (default): the name is "Smith, Carol". FORM=space: it has a no-break space. FORM=ansi: "Müller", saved again as Excel's plain CSV.
# Right: the send is refused, as for the name "Carol Smith" (CONTROL=1). Bob's home stands for the stolen key.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
old=$(as bob id --json | field id) && new=$(as carol id --json | field id) || exit 2
as alice contact remove bob; as alice contact remove carol
case ${CONTROL:+control}${FORM:-comma} in
  control*) cell='Carol Smith' name='Carol Smith' ;;
  comma) cell='"Smith, Carol"' name='Smith Carol' ;;
  space) cell=$'Carol\xc2\xa0Smith' name='Carol Smith' ;;
  ansi) cell='Carol Müller' name=$cell ;;
esac
printf 'Name,ID\r\n%s,%s\r\n' "$cell" $old >crew.csv
as alice contact import crew.csv && as alice contact remove "$name" && as alice contact add "$name" $new || exit 2
[ "$FORM" != ansi ] || { iconv -f utf-8 -t cp1252 crew.csv >ansi && mv ansi crew.csv; } || exit 2
echo SECRET >reel
as alice send reel --to-file crew.csv --json >out 2>err; code=$?; cat out err
[ $code = 2 ] && { echo "the list is refused"; exit 0; }
as bob receive $(field delivery <out) --out in >/dev/null && grep -q SECRET in/reel || exit 2
echo "the old key has the file, and the contact \"$name\" gets nothing; exit 0 and no warning"; exit 1
