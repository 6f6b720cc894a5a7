#!/bin/bash
# On exFAT, --exclude with a path in another case is still ignored, with no warning, if the other case is in the source's own name (film/Private for Film/Private),
# or behind a wildcard (Film/*/private). S5; files: "it does not matter ..., on a disk that ignores case, in which case a path is given".
# Right: it is left out, or the send refuses. Needs exfat-fuse and exfatprogs. CONTROL=1 types the stored case.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'cd "$W"; umount -l drive 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s --json; }
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || bad "no network"
truncate -s 100M img && mkfs.exfat img >/dev/null && L=$(losetup -f --show img) || bad "no exfatprogs"
mkdir drive; mount.exfat-fuse $L drive >/dev/null 2>&1; r=$?; losetup -d $L; [ $r = 0 ] || bad "no exfat-fuse"
mkdir -p drive/Film/Reel1/Private; echo secret > drive/Film/Reel1/Private/fee.pdf; echo picture > drive/Film/cut.mov
paths=(drive/film/Reel1/Private 'drive/Film/*/private') seen=; [ -n "${CONTROL:-}" ] && paths=(drive/Film/Reel1/Private 'drive/Film/*/Private')
for path in "${paths[@]}"; do
  ls -d $path >/dev/null || bad "the shell does not find $path"
  as alice send drive/Film --again --exclude "$W/$path" --to bob >sent 2>err; rc=$?; [ $rc = 2 ] && continue; [ $rc = 0 ] || bad send; grep warning err
  rm -rf out; as bob receive "$(jq -r .delivery sent)" --out out >/dev/null 2>&1 || bad receive
  grep -rq secret out && seen+=" $path"
done
[ -z "$seen" ] && { echo "it was left out"; exit 0; }; echo "FAULT: delivered, though --exclude names it:$seen"; exit 1
