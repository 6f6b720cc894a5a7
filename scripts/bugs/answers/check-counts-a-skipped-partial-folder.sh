#!/bin/bash
# Promise (docs/files.md, What is skipped): "Skipped names never count as changes or as extra files". A send skips `.baton-*.partial` folders.
# Alice's folder holds an interrupted download. She sends the folder, and verifies that very folder against her proof.
# Right: `verify --files` exits 0, as it does with a skipped .DS_Store (CONTROL=1).
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
mkdir film; echo 1 >film/a; head -c 30M /dev/urandom >mix.wav
if [ -n "$CONTROL" ]; then echo x >film/.DS_Store; else
  id=$(as bob send mix.wav --to alice --json | field delivery) || exit 2
  BATON_HOME=$N/users/alice $B receive $id --out film --limit 8Mbit 2>log & pid=$!
  await "grep -q ^receiving log || ended $pid"; kill -INT $pid; wait $pid; ls -d film/.baton-*.partial || exit 2
fi
id=$(as alice send film --to bob --json | field delivery) && as alice proof $id --with-files --out proof || exit 2
$B verify proof --network $(find $N -name network.json | head -n 1) --files film; code=$?
[ $code = 0 ] && { echo "the source matches"; exit 0; }; [ $code = 4 ] || exit 2
echo "the unchanged source fails verify --files with exit 4, for a folder that the send skipped"; exit 1
