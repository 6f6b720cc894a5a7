#!/bin/bash
# Promise (docs/reference.md): a list is refused for "a name that you already use for another id". The contact O'Brien has a new id, and the list has the old one
# beside O’Brien, with the apostrophe that editors type. NAME gives another spelling, such as O'BRIEN. Right: refused, as with the plain apostrophe (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave,erin
id() { as $1 id --json | jq -r .id; }
{ as alice contact remove bob && as alice contact remove carol && as alice contact add "O'Brien" $(id bob); } >/dev/null || exit 2
name=${NAME:-O’Brien}; [ -z "$CONTROL" ] || name="O'Brien"; printf 'Name,ID\n%s,%s\n' "$name" $(id carol) >crew.csv; echo cut >film
as alice send film --to-file crew.csv --dry-run 2>&1 | grep 'already your name' && exit 0
sent=$(send alice film --to-file crew.csv) && as carol receive $sent --out in >/dev/null || exit 2
echo "the old key has the file"; exit 1
