#!/bin/bash
# Promise (docs/reference.md, Change a delivery): `revoke` removes everything "with that name". C12: data stays until all have signed.
# Bob is also the contact "South Sound". The delivery is for Alice's other recipient, a link, and for the team "South Sound=bob,carol".
# The link's house signs, and Alice runs `revoke --to bob`. Right: Carol can still receive, as without the second name (CONTROL=1).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
[ -n "$CONTROL" ] || as alice contact add "South Sound" $(as bob id --json | field id) || exit 2
echo 1 >reel
as alice send reel --to-any "South Sound=bob,carol" --to-link North >message || exit 2
id=$(as alice sent --json | field delivery)
BATON_HOME=$D/north $B receive ./message --out north-in >/dev/null && as alice revoke $id --to bob || exit 2
standing=$(as alice status $id --json | field standing)
as carol receive $id --out in; code=$?
[ $code = 0 ] && { echo "Carol has the file"; exit 0; }; [ $code = 3 ] || exit 2
echo "revoking bob has revoked Carol too, and the delivery is $standing"; exit 1
