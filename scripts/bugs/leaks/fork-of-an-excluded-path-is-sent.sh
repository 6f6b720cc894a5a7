#!/bin/bash
# No faults. Promise (docs/files.md): a ._NAME file that holds a resource fork is sent, unless NAME is excluded.
# Alice sends all entries of a folder as several paths, and excludes one that has a fork.
# Right: the fork stays behind, as when she sends the folder itself (CONTROL=1). Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
mkdir reel; echo 1 >reel/film; : >reel/Font
python3 -c 'import struct; open("reel/._Font","wb").write(struct.pack(">II16xHIII",0x51607,0x20000,1,2,38,6)+b"SECRET")'
shopt -s dotglob; paths=(reel/* --name reel); [ -z "$CONTROL" ] || paths=(reel)
id=$(send alice "${paths[@]}" --exclude Font --to bob) && as bob receive $id --out got >/dev/null 2>&1 || exit 2
grep -rl SECRET got || { echo "the fork stays behind"; exit 0; }
echo "Bob has the resource fork of the excluded file"; exit 1
