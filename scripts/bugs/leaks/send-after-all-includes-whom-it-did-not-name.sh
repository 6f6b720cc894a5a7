#!/bin/bash
# No faults. Promise (docs/reference.md): a send to someone revoked is refused and names them; on the page, what is shown is what is sent.
# The page refuses a send since Carol is revoked. Alice then revokes Bob too, and chooses "Send after all", whose dialog names only Carol.
# Right: Bob gets nothing unless the row has named him, as it does when he was revoked first (CONTROL=1). Needs jq and curl.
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
$B dev up --dir $N --relays 3 --users alice,bob,carol,dave >/dev/null || exit 2
bob=$(as bob id --json | jq -r .id); echo 1 >film; id=$(send alice film --to bob,carol,dave) && as alice revoke $id --to carol${CONTROL:+,bob} >/dev/null || exit 2
echo 22 >film; page alice
api send '{"places":[{"text":"'$D/film'"}],"to":{"people":["bob","carol","dave"]},"copies":3,"keep":86400}' >/dev/null
row '.problem.remedy == "revoked"' | jq -er .problem.error >asked && as alice revoke $id --to bob >/dev/null || exit 2
body={}; curl -sS --compressed "${url%#*}transfers.js" | grep shown: >/dev/null && body=$(jq -Rc '{shown: .}' asked) # as this program's page does
cat asked; [ "$(api transfers/1/revoked "$body")" = {} ] || exit 2
row '.state == "done" or .state == "failed"' >row || exit 2; cat row
as bob receive "$(jq -r .delivery row)" --out got >/dev/null 2>&1
cmp -s film got/film && ! grep -qE "bob|$bob" asked || { echo "nobody got the files unasked"; exit 0; }
echo "Alice was asked only about Carol, and the revoked Bob has the files"; exit 1
