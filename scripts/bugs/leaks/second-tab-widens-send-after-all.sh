#!/bin/bash
# No faults. Promise (docs/reference.md): a send to someone revoked is refused and names them; on the page, what is shown is what is sent.
# The page refuses a send since Carol is revoked, and Alice opens "Send after all". She revokes Bob too, resumes the row in another tab, and confirms the dialog.
# Right: Bob, whom the dialog did not name, gets nothing. CONTROL=1 has no other tab. Needs jq and curl.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave
bob=$(as bob id --json | jq -r .id); echo 1 >film; id=$(send alice film --to bob,carol,dave) && as alice revoke $id --to carol >/dev/null || exit 2
echo 22 >film; page alice
api send '{"places":[{"text":"'$W/film'"}],"to":{"people":["bob","carol","dave"]},"copies":3,"keep":86400}' >/dev/null
row '.problem.remedy == "revoked"' | jq -er .problem.error >asked && as alice revoke $id --to bob >/dev/null || exit 2
[ -n "$CONTROL" ] || { api transfers/1/resume {}; row '.problem.error // "" | test("bob|'$bob'")' >/dev/null || exit 2; }
body={}; curl -sS --compressed "${url%#*}transfers.js" | grep shown: >/dev/null && body=$(jq -Rc '{shown: .}' asked) # as this program's page does
cat asked; api transfers/1/revoked "$body"; row '.state == "done" or .state == "failed"' >row || exit 2; cat row
as bob receive "$(jq -r .delivery row)" --out got >/dev/null 2>&1
cmp -s film got/film && ! grep -qE "bob|$bob" asked || { echo "nobody got the files unasked"; exit 0; }
echo "Alice was asked only about Carol, and the revoked Bob has the files"; exit 1
