#!/bin/bash
# No faults. Promise (docs/versions.md): a team is revoked only by its name; if you revoke its people, others can take their place.
# Version 1 is for Sound=bob, and version 2, which is being uploaded, for Sound=dave. In the dialog "Revoke people of Sound?" Alice revokes Bob.
# Right: Dave receives version 2, as after `baton revoke --to bob` (CONTROL=1). Needs jq, curl, node and chromium.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --users alice,bob,carol,dave
mkdir reel; echo 1 >reel/film; v1=$(send alice reel --to carol --to-any Sound=bob) || exit 2
head -c 3000000 /dev/urandom >reel/new; next=(reel --replaces $v1 --to carol --to-any Sound=dave)
BATON_HOME=$N/users/alice $B send "${next[@]}" --limit 50kB >/dev/null 2>&1 & pid=$!
until as alice sent --json | grep -q '"dave"'; do ((SECONDS < 120)) || exit 2; sleep .2; done; kill $pid; wait $pid
cat >click.js <<'JS'
const [url, id] = process.argv.slice(2), waiting = new Map(); let n = 0, got = "";
const browser = require("child_process").spawn("chromium", ["--headless", "--no-sandbox", "--remote-debugging-pipe", "--disable-background-networking", "--disable-component-update",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=profile"], { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
browser.stdio[4].on("data", (d) => { const all = (got + d).split("\0"); got = all.pop(); for (const m of all.map((t) => JSON.parse(t))) waiting.get(m.id)?.(m.result); });
const call = (method, params, sessionId) => new Promise((done) => { waiting.set(++n, done); browser.stdio[3].write(JSON.stringify({ id: n, method, params, sessionId }) + "\0"); });
(async () => {
  const { sessionId } = await call("Target.attachToTarget", { ...(await call("Target.createTarget", { url })), flatten: true });
  const until = async (js) => { for (;; await new Promise((r) => setTimeout(r, 100))) { const v = (await call("Runtime.evaluate", { expression: js.replaceAll("$", "document.querySelector") }, sessionId))?.result.value; if (v) return v; } };
  await until(`$("nav a") && (location.hash = "#/sent/${id}")`);
  await until(`$('[aria-label="Revoke Sound"]').click(), true`);
  console.log(await until(`$("dialog").innerText`));
  await until(`$("dialog .danger").click(), true`);
  await until(`!$("dialog")`);
  await call("Browser.close");
})();
JS
if [ -n "$CONTROL" ]; then as alice revoke $v1 --to bob >/dev/null; else page alice; sleep 1; timeout 90 node click.js "$(tail -n 1 ui | jq -r .url)" $v1; fi || exit 2
v2=$(send alice "${next[@]}") || exit 2
as dave receive $v2 --out got >/dev/null; code=$?
[ $code = 0 ] && { echo "Dave has version 2"; exit 0; }; [ $code = 3 ] || exit 2
echo "revoking Bob in version 1 on the page has revoked Dave in version 2"; exit 1
