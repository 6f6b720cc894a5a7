#!/bin/bash
# A webhook answers with a redirect whose Location does not parse and repeats the path, as a proxy with a mistyped host does. The warning, which goes to
# logs, has the secret part of the address (U18: messages show only the host). Right: only the host. CONTROL=1 sends a well-formed Location.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=
trap '[ -n "$P" ] && kill $P 2>/dev/null; cd "$W"; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || bad "no network"
python3 -c '
import http.server as h, os
class H(h.BaseHTTPRequestHandler):
    def do_POST(s):
        s.send_response(301); s.send_header("Location", "http://127.0.0.1:" + ("8098" if os.getenv("CONTROL") else "$port") + s.path); s.send_header("Content-Length", "0"); s.end_headers()
s = h.HTTPServer(("127.0.0.1", 8099), H); open("up", "w"); s.serve_forever()' 2>/dev/null & P=$!
echo film > film; send film --to bob; for _ in $(seq 50); do [ -e up ] && break; sleep .1; done
as alice status $D --wait --webhook http://127.0.0.1:8099/SECRET --timeout 4s > log 2>&1; grep webhook log || bad "the hook was not called"
grep -q SECRET log || { echo "only the host is shown"; exit 0; }; echo "FAULT: the webhook's secret is in the output"; exit 1
