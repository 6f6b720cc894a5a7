#!/bin/bash
# Whatever reads a watch's standard error has stalled (a pager, a hung logger), and the pipe is full. The hook prints a line, and blocks on it: it hears nothing more, and
# `watch --once` does not end, though the files have arrived. Breaks U11 and U14; C8's kind, which 0471069 has brought back.
# Right: the hook takes `received`, and the watch exits 0. CONTROL=1 reads the pipe.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 3 --users alice,bob >/dev/null 2>&1 || exit 2
echo film > film; BATON_HOME=$W/net/users/alice "$B" send film --to bob >/dev/null 2>&1 || exit 2
printf '#!/bin/sh\necho working; echo $BATON_EVENT >> %s/events\n' "$W" > hook.sh; chmod +x hook.sh; : > events
mkfifo pipe; exec 7<>pipe; timeout 1 cat /dev/zero >&7
[ -n "${CONTROL:-}" ] && { cat <&7 >/dev/null & P=$!; }
BATON_HOME=$W/net/users/bob timeout -k 8 20 "$B" watch --once --from alice --out in --exec ./hook.sh >/dev/null 2>&7; rc=$?
ls in/*/film >/dev/null || exit 2
echo "the watch exits $rc, and the hook took:" $(cat events); [ $rc = 0 ] && grep -q received events
