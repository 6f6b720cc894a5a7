#!/bin/bash
# No faults. Promise (docs/reference.md): if the files have changed, people whom you add under Edit are added after the handoff, and a warning names anyone left out.
# Alice stops a send, changes a file, and adds Carol under Edit. She stops the new upload too, and under Edit lifts only the speed limit.
# Right: Carol is a recipient, as when the limit is lifted under Speed (CONTROL=1), or a warning names her. Needs jq and curl.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
api() { curl -sS -H "Authorization: Bearer $token" ${2:+-d "$2"} "${url%#*}api/$1"; }
page() { # starts the page of a user as $ui
  : >ui; BATON_HOME=$N/users/$1 $B ui --json >ui 2>/dev/null & ui=$!
  for _ in $(seq 200); do [ -s ui ] || sleep .1; done
  url=$(head -n 1 ui | jq -r .url); token=$(api session "{\"key\":\"${url#*key=}\"}" | jq -er .token) || exit 2
}
row() { for _ in $(seq 600); do api transfers | jq -c ".transfers[0] | select($1)" | grep . && return; sleep .1; done; api transfers >&2; return 1; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
carol=$(as carol id --json | jq -r .id); mkdir reel; head -c 3000000 /dev/urandom >reel/film; page alice
stop() { id=$(row '.done > 0 and .phase == "uploading" and .delivery != "'$id'"' | jq -er .delivery) && sleep 1 && api transfers/1/stop {} >/dev/null && row '.state == "stopped"' >/dev/null || exit 2; }
edit() { api send "$(api transfers/1/form | jq -c "del(.place) | .replaces = 1 | $1")" | jq -e .number >/dev/null || exit 2; }
api send '{"places":[{"text":"'$D/reel'"}],"to":{"people":["bob"]},"copies":3,"keep":86400,"limit":"100kB"}' >/dev/null
stop; echo note >reel/note; edit '.limit = "100kB" | .to.people += ["'$carol'"]'
stop; if [ -z "$CONTROL" ]; then edit '.limit = ""'; else api transfers/1/limit '{"limit":""}'; api transfers/1/resume {}; fi
row '.state == "done"' >row || exit 2; jq -c .warnings row
as carol receive $(jq -r .delivery row) --out got >/dev/null 2>&1 || jq .warnings row | grep -qE "carol|$carol" && { echo "Carol has the files, or is named"; exit 0; }
echo "the send is done, Carol is no recipient, and no warning names her"; exit 1
