#!/usr/bin/env python3
"""No faults. Bob has signed for a delivery by hand, and `watch --once` fetches it too when the sender deletes it with `cancel`. The watch exits 3 with no event for that (U11),
and the next one exits 3 again. Right: the first tells `ended`, and the second exits 0, as they do if the cancel comes before the first (CONTROL=1)."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    once = ["bob", "watch", "--from", "alice", "--out", net.tmp / "in", "--once", "--limit", "100kB", "--json"]
    need(net.run(*once).returncode == 0, "the first look")
    id = net.send(write(net.tmp / "film", 30 * MB))["delivery"]
    net.ok("bob", "receive", id, "--out", net.tmp / "by-hand")
    if not os.environ.get("CONTROL"):
        watch = net.start(*once)
        until(lambda: files(net.tmp / "in"), 30, "the watch does not fetch it")
        net.ok("alice", "cancel", id)
        first = net.finish(watch)
    else:
        net.ok("alice", "cancel", id)
        first = net.run(*once)
    told, second = '"event":"ended"' in first.stdout, net.run(*once)
    said = f"the watches exit {first.returncode} and {second.returncode}; the first told of the end: {told}"
    right(told and second.returncode == 0, "FAULT: " + said)
    print(said)
