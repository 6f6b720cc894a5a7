#!/bin/bash
# `--exclude /media` leaves out the folder `media` at the top of the package. Since the fix it is also taken for the folder /media of the computer, so with --follow-links all footage
# behind a link to a drive under /media is left out too, with no word; both ends exit 0. The release da7122e sent it. Right: the footage arrives, or the send says what it left out.
# (The script uses the first step of its temporary folder in place of /media.) CONTROL=1 writes the pattern as ./media.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
top=${W#/}; top=${top%%/*}; mkdir -p "film/$top" drive; echo cache > "film/$top/x"; echo cut > film/edit.xml; echo footage > drive/a.mov; ln -s "$W/drive" film/footage
send film --follow-links --exclude "${CONTROL:+.}/$top" --to bob 2> err; cat err
as bob receive $D --out out --timeout 60s >/dev/null 2>&1 && [ ! -e "out/film/$top" ] || bad "the receive"
if [ -f out/film/footage/a.mov ] || grep -q footage err; then echo "the footage arrived, or was named"; exit 0; fi
echo "FAULT: both exit 0 with no warning, and Bob has only: $(ls out/film | xargs)"; exit 1
