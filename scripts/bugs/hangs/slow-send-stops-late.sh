#!/bin/bash
# A send at 2 kB/s is stopped, and then resumed. It is slow to stop and blames the files, which on the page leaves its journal "in use".
# The resumed one says that it collects receipts while it uploads. Right: no word of the files, and "uploading". CONTROL=1 has a limit of 2 MB/s.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap 'exec 2>/dev/null; [ -n "$P" ] && kill -9 $P; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || bad "no network"
export BATON_HOME=$W/net/users/alice; head -c 20M /dev/urandom > f; limit=2kB; [ -n "${CONTROL:-}" ] && limit=2MB
uploads(){ for _ in $(seq 400); do grep -q ^uploading $1 && return; sleep .1; done; false; }
"$B" send f --to bob --limit $limit 2>first & P=$!
uploads first || bad "no upload"
for _ in $(seq 200); do [ -n "$("$B" sent --json)" ] && break; sleep .2; done; sleep 4
kill $P; wait $P; cat first; fault=
grep -q 'do not answer' first && fault="it did not stop in time"
"$B" send f --to bob --limit 20kB 2>second & P=$!
uploads second || fault="the resumed send never says that it uploads"
kill $P; wait $P; P=; cat second
[ -z "$fault" ] || { echo "FAULT: $fault"; exit 1; }
