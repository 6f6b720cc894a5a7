#!/bin/bash
# No faults. Promise (docs/versions.md): a correction inherits the earlier patterns, or asks for them if the folder has another name now.
# Version 1 is the folder "draft", without proxies/final/*.mov. Alice renames the folder "final", and sends it as a correction.
# Right: it still has master.mov, as when the folder's new name is "locked" (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
up --relays 4 --users alice,bob,carol,dave,dora
mkdir -p draft/proxies/final; head -c 1000000 /dev/urandom >draft/master.mov; echo small >draft/proxies/final/a.mov; echo 1 >draft/notes
v1=$(send draft --to bob --exclude 'proxies/final/*.mov'); [ -n "$v1" ] || exit 2
as bob show $v1 | grep -q master.mov || exit 2
name=final; [ -z "$CONTROL" ] || name=locked
mv draft $name; echo 22 >$name/notes
v2=$(send $name --replaces $v1)
if [ -z "$v2" ] && grep -q 'paths have changed' said; then v2=$(send $name --replaces $v1 --exclude 'proxies/final/*.mov'); fi
[ -n "$v2" ] || exit 2
as bob receive $v2 --out got >/dev/null 2>&1 || exit 2
[ -z "$(find got -name master.mov)" ] || { echo "the correction has the master"; exit 0; }
echo "the correction exits 0 without master.mov, which version 1 had and no pattern of Alice's matches"; exit 1
