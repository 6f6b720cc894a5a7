#!/usr/bin/env bash
# Promise (docs/versions.md): a new version leaves out what the first version left out.
# Alice moves a file from an excluded folder over one that she has sent, and sends a correction.
# Right: the send asks first. With CONTROL=1 she copies it.
. "${BUGS:?}/prelude.sh"
up --relays 3
rnd 100 reel/notes; rnd 200 reel/private/fees
first=$(send reel --to bob --exclude private) || fail "no first version"
if control; then cp reel/private/fees reel/notes; else mv reel/private/fees reel/notes; fi
as alice send reel --replaces "$first" >/dev/null 2>&1
case $? in
  2) echo "the send asks first" ;;
  0) echo "the fees were sent under another name, with no question"; exit 1 ;;
  *) fail "the correction has failed" ;;
esac
