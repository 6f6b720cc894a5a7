#!/usr/bin/env bash
# Promise (U16): `hook_late` comes after a minute, and `hook_failed` on failure or after an hour.
# The ingest script is that of scripting.md, whose copy fails (`|| exit 75`). A webhook is the alarm. One delivery arrives.
# Expected: within two and a half minutes the webhook hears of it. With CONTROL=1 a second delivery arrives, whose events queue up.
. "${BUGS:?}/prelude.sh"
up --relays 3
python3 - <<'P' &
import http.server, json
class H(http.server.BaseHTTPRequestHandler):
    def do_POST(s):
        print(json.loads(s.rfile.read(int(s.headers["Content-Length"])))["event"], file=open("heard", "a"))
        s.send_response(204); s.end_headers()
    def log_message(*_): pass
http.server.HTTPServer(("127.0.0.1", 8099), H).serve_forever()
P
printf '#!/bin/sh\n[ "$BATON_EVENT" = received ] || exit 0\ncp -a -- "$BATON_PATH" %s/san/incoming/ 2>/dev/null || exit 75\n' "$W" >ingest.sh; chmod +x ingest.sh
BATON_HOME=$N/users/bob "$B" watch --from alice --out in --every 1s --exec ./ingest.sh --webhook http://127.0.0.1:8099/ >watch.log 2>&1 &
rnd 3000 Reel/a; TIMEOUT=60s send Reel --to bob >/dev/null || fail send
await 'grep -qs received heard'
control && { rnd 3000 Two/a; TIMEOUT=60s send Two --to bob >/dev/null || fail send; }
within 150 'grep -q ^hook_ heard' && { echo "right: $(xargs <heard)"; exit 0; }
echo "the ingest has failed for 150 s, and the webhook has heard only: $(xargs <heard)"; exit 1
