#!/usr/bin/env python3
"""A stopped upload is edited on the page into the form of another send that is running. Its row goes, and nothing takes over or cancels its upload, which holds the quota for three days.
Right: the form is refused, and the row stays. CONTROL=1 stops the other send first."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from page import *

with Net(3) as net:
    page = Page(net, "alice")

    def form(name):
        return {"places": [{"text": str(net.tmp / name)}], "keep": 86400, "copies": 3, "to": {"people": ["bob"]}, "limit": "100kB"}

    def begin(name):
        write(net.tmp / name, 30 * MB)
        number = page.api("send", form(name))["number"]
        until(lambda: page.row(number).get("delivery"), 60, "no upload")
        return page.row(number)

    def stop(row):
        page.api(f"transfers/{row['number']}/stop", {})
        until(lambda: page.row(row["number"])["state"] == "stopped", 60, "it goes on")
    edited, other = begin("draft"), begin("final")
    for row in [edited, other] if os.environ.get("CONTROL") else [edited]:
        stop(row)
    if "number" in page.api("send", dict(form("final"), replaces=edited["number"])):
        deadline = time.monotonic() + 20
        while net.ok("alice", "status", edited["delivery"], "--json")["state"] == "uploading":
            right(time.monotonic() < deadline, "FAULT: the edited upload has lost its row, and is still open")
    else:
        right(page.row(edited["number"])["state"] == "stopped", "FAULT: the refusal changed the row")
    print("no upload is left without a row")
