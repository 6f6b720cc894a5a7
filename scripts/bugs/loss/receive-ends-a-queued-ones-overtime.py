#!/usr/bin/env python3
"""No faults. A delivery with the default --keep waits for its turn past its --expires: in Bob's watch, and on Dave's page. Each then takes it into another folder with
`baton receive`, in the same home. That receipt ends the queued one's overtime, and the data is deleted (C13). Timers are a sixtieth.
Right: the queued ones get it. CONTROL=1 leaves the other receive out; CONTROL=keep has it, and sends with --keep 0, which keeps the data longer."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from page import *

control = os.environ.get("CONTROL")
with Net(3, "--time-scale", 60) as net:
    users = ["bob", "dave"]
    long = net.send(write(net.tmp / "long", 40 * MB), ",".join(users))["delivery"]
    time.sleep(1.1)  # the oldest goes first
    film = write(net.tmp / "short", MB)
    short = {user: net.send(film, user, "--expires", "12s", "--keep", "0" if control == "keep" else "24h")["delivery"] for user in users}
    net.start("bob", "watch", "--from", "alice", "--out", net.tmp / "bob", "--every", "1s", "--limit", "100kB", "--timeout", "10m")
    page = Page(net, "dave")
    rows = [page.api("receive", {"delivery": id, "place": {"text": str(net.tmp / out)}, "limit": "100kB"}) for id, out in [(long, "a"), (long, "b"), (long, "c"), (short["dave"], "dave")]]
    need(page.row(rows[-1]["number"])["state"] == "queued", rows)

    def status(id):
        return net.ok("alice", "status", id, "--json")
    time.sleep(17)
    need(not any(status(id)["released"] or status(id)["recipients"][0]["key_collected"] for id in short.values()), "one has not waited in overtime")
    if control != "1":
        for user, id in short.items():
            net.ok(user, "receive", id, "--out", net.tmp / f"{user}-by-hand")
    time.sleep(12)
    print("released:", {user: status(id)["released"] for user, id in short.items()})
    net.ok("alice", "cancel", long)

    def has(user):
        return any(digest(p) == digest(film) for p in (net.tmp / user).rglob("short"))
    end = time.monotonic() + 15
    while not all(map(has, users)) and time.monotonic() < end:
        time.sleep(0.5)
    print("the page's row:", {key: page.row(rows[-1]["number"]).get(key) for key in ("state", "problem")})
    lost = [user for user in users if not has(user)]
    right(not lost, f"FAULT: the data was deleted while it waited for its turn with {lost}")
    print("both have it")
