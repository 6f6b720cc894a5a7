#!/usr/bin/env python3
"""The holders are away, so Bob's watch tries a delivery again and again, which keeps it past its --expires. They return in a pause, and Bob takes it into another folder with `baton receive`.
That receipt ends the watch's overtime, and the data is deleted before its next try (C13). Timers are a sixtieth.
Right: the watch gets it. CONTROL=1 leaves the other receive out."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3, "--time-scale", 60) as net:
    film = write(net.tmp / "film", MB)
    id = net.send(film, "bob", "--expires", "10s")["delivery"]
    for relay in net.nodes("relay"):
        net.signal(relay, signal.SIGSTOP)
    try:
        watch = net.start("bob", "watch", "--from", "alice", "--out", net.tmp / "in", "--every", "10s", "--timeout", "12s", "--json")

        def told(event):
            return f'"event":"{event}"'.encode() in os.pread(watch.out["stdout"].fileno(), 1 << 20, 0)
        until(lambda: told("failed"), 60, "no try has failed")
    finally:
        for relay in net.nodes("relay"):
            net.signal(relay, signal.SIGCONT)
    if not os.environ.get("CONTROL"):
        net.ok("bob", "receive", id, "--out", net.tmp / "by-hand")
    until(lambda: told("received") or told("ended"), 60, "the watch tells nothing")
    right(any(digest(p) == digest(film) for p in (net.tmp / "in").rglob("film")), "FAULT: the data was deleted between two tries of the watch")
    print("the watch has it")
