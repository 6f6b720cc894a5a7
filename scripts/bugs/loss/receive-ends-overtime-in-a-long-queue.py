#!/usr/bin/env python3
"""No faults. Twenty deliveries with --keep 0 wait for their turn in Bob's watch. He takes each into another folder with `baton receive`, in the same home.
That receipt ends the overtime of all but 16, whose data is deleted (C13). Timers are a sixtieth. Right: the watch gets all. CONTROL=1 sends only 12.
EARLY=1 sends one, and receives it by hand within the watch's first 5 s."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

early = os.environ.get("EARLY")
with Net(3, "--time-scale", 60) as net:
    long = net.send(write(net.tmp / "long", 40 * MB))["delivery"]
    time.sleep(1.1)  # the oldest goes first
    films = [write(net.tmp / f"short-{i}", 1000) for i in range(1 if early else 12 if os.environ.get("CONTROL") else 20)]
    short = [net.send(film, "bob", "--keep", "0")["delivery"] for film in films]
    net.start("bob", "watch", "--from", "alice", "--out", net.tmp / "bob", "--every", "1s", "--limit", "100kB", "--timeout", "10m")

    def status(id):
        return net.ok("alice", "status", id, "--json")
    until(lambda: all(status(id)["recipients"][0]["state"] == "receiving" for id in ([long] if early else short)), 60, "they are not held")
    for id in short:
        net.ok("bob", "receive", id, "--out", net.tmp / "by-hand")
    time.sleep(12)
    print("released:", sum(status(id)["released"] for id in short))
    net.ok("alice", "cancel", long)

    def lost():
        return [film.name for film in films if not any(digest(p) == digest(film) for p in (net.tmp / "bob").glob("*/" + film.name))]
    end = time.monotonic() + 40
    while lost() and time.monotonic() < end:
        time.sleep(0.5)
    right(not lost(), f"FAULT: the data was deleted while it waited for its turn: {lost()}")
    print("the watch has all")
