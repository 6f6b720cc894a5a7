#!/usr/bin/env python3
"""The record nodes are away for almost eleven seconds, and the relays for longer. The page's verdict waits for the first, and then as long again for the others: over the 15 s of a query.
Right: it answers within 15 s, as it does if only the relays are away (CONTROL=1)."""
import sys
import threading

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from page import *

with Net(20) as net:
    id = net.send(write(net.tmp / "film", MB))["delivery"]
    page = Page(net, "alice")

    def tell(role, sig):
        for node in net.nodes(role):
            net.signal(node, sig)
    tell("relay", signal.SIGSTOP)
    if not os.environ.get("CONTROL"):
        tell("record", signal.SIGSTOP)
        threading.Timer(10.7, tell, ("record", signal.SIGCONT)).start()
    began = time.monotonic()
    verdict = page.api(f"deliveries/{id}/verdict")["custody"]
    took = time.monotonic() - began
    tell("relay", signal.SIGCONT)
    right(took < 15 and verdict != "safe", f"FAULT: {verdict} after {took:.1f} s")
    print(f"{verdict} after {took:.1f} s")
