#!/bin/bash
# A relay of a dev network is given --hours that are not now. After `dev down`, `dev up` waits for it to be listed until those hours, and says nothing; when it is
# interrupted it stops the whole network (O18: "restarts a stopped network as it was"). Right: it returns, as it does within the hours (CONTROL=1).
. "${BUGS:?}/prelude.sh"
up --relays 4; from='+2 hours'; [ -z "$CONTROL" ] || from='-2 hours'
$B relay set --dir $R --hours $(date -d "$from" +%R)-$(date -d '+9 hours' +%R) >/dev/null && $B dev down --dir $N >/dev/null || exit 2
timeout 60 $B dev up --dir $N >/dev/null && { echo "it is up"; exit 0; }; echo "dev up has not returned in 60 s: $(grep -o 'msg=resting.*' $R/node.log | tail -1)"; exit 1
