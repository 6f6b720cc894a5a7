#!/usr/bin/env python3
"""No faults. A delivery waits behind long downloads: in Bob's watch, Carol's `watch --once` and Dave's page. Its term ends meanwhile, and it is deleted,
though one that had begun would have three days more. Timers are a sixtieth, and the wait outlasts one patience (30 s).
Right: all three get it. CONTROL=1 gives no term."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from page import *

with Net(3, "--time-scale", 60) as net:
    users = ["bob", "carol", "dave"]
    long = net.send(write(net.tmp / "long", 40 * MB), ",".join(users))["delivery"]
    time.sleep(1.1)  # the oldest goes first
    short = {user: net.send(write(net.tmp / "short", MB), user)["delivery"] for user in users}
    for user, once in ("bob", []), ("carol", ["--once"]):
        net.start(user, "watch", "--from", "alice", "--out", net.tmp / user, "--every", "1s", "--limit", "100kB", "--timeout", "10m", *once)
    page = Page(net, "dave")
    rows = [page.api("receive", {"delivery": id, "place": {"text": str(net.tmp / out)}, "limit": "100kB"}) for id, out in [(long, "a"), (long, "b"), (long, "c"), (short["dave"], "dave")]]
    need(page.row(rows[-1]["number"])["state"] == "queued", rows)

    def status(id):
        return net.ok("alice", "status", id, "--json")
    until(lambda: all(r["key_collected"] for r in status(long)["recipients"]), 60, "the long downloads have not begun")
    if not os.environ.get("CONTROL"):
        for id in short.values():
            net.ok("alice", "expire", id, "--expires", "12s")
    time.sleep(40)
    need(not any(status(id)["recipients"][0]["key_collected"] for id in short.values()), "one has not waited")
    lost = [user for user, id in short.items() if status(id)["released"]]
    right(not lost, f"FAULT: the data was deleted while it waited for its turn with {lost}")
    net.ok("alice", "cancel", long)
    until(lambda: all(status(id)["state"] != "in_custody" for id in short.values()), 120, "they are not received")
    right(all(status(id)["state"] == "delivered" for id in short.values()), "FAULT: one was deleted as its turn came")
    print("all three have it")
