#!/bin/bash
# Promise (docs/files.md, When the name is taken): if adding to a folder "is interrupted, run the command again"; after 130 the same command resumes.
# 82 MB go with --overwrite into an existing folder on a 110 MB drive. Ctrl-C comes while the files get their final names.
# Right: the same command ends the job, which needs no more room. CONTROL=1 leaves the Ctrl-C out.
. "${BUGS:?}/prelude.sh"
up --relays 4 --users alice,bob,carol
mkdir film drive; head -c $((20000 * 4096)) /dev/urandom | split -a 5 -d -b 4096 - film/f
mount -t tmpfs -o size=105M none drive && mkdir drive/film || exit 2
id=$(as alice send film --to bob --json | field delivery) || exit 2
if [ -z "$CONTROL" ]; then
  BATON_HOME=$N/users/bob python3 - $B receive $id --out drive --overwrite <<'P' || exit 2
import os, signal, subprocess, sys
p = subprocess.Popen(sys.argv[1:])
while p.poll() is None and not os.path.exists('drive/film/f10000'): pass
p.send_signal(signal.SIGINT)
sys.exit(p.wait() != 130 or os.path.exists('drive/film/f19999'))
P
fi
as bob receive $id --out drive --overwrite >out 2>&1; code=$?; cat out
diff -rq film drive/film >/dev/null; differs=$?; count=$(ls drive/film | wc -l); umount drive
[ $code$differs = 00 ] && { echo "the package is whole"; exit 0; }
grep -q 'not enough space' out || exit 2
as alice status $id | grep bob
echo "all is downloaded, yet the rerun exits $code for lack of space, and leaves $count of 20000 files in place"; exit 1
