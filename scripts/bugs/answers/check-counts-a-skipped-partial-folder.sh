#!/bin/bash
# Promise (docs/files.md, What is skipped): "Skipped names never count as changes or as extra files". A send skips `.baton-*.partial` folders.
# Alice's folder holds an interrupted download. She sends the folder, and verifies that very folder against her proof.
# Right: `verify --files` exits 0, as it does with a skipped .DS_Store (CONTROL=1).
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
field() { tail -n 1 | python3 -c 'import json,sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
$B dev up --dir $N --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir film; echo 1 >film/a; head -c 30M /dev/urandom >mix.wav
if [ -n "$CONTROL" ]; then echo x >film/.DS_Store; else
  id=$(as bob send mix.wav --to alice --json | field delivery) || exit 2
  BATON_HOME=$N/users/alice timeout -s INT 2 $B receive $id --out film --limit 20Mbit; ls -d film/.baton-*.partial || exit 2
fi
id=$(as alice send film --to bob --json | field delivery) && as alice proof $id --with-files --out proof || exit 2
$B verify proof --network $(find $N -name network.json | head -n 1) --files film; code=$?
[ $code = 0 ] && { echo "the source matches"; exit 0; }; [ $code = 4 ] || exit 2
echo "the unchanged source fails verify --files with exit 4, for a folder that the send skipped"; exit 1
