#!/usr/bin/env python3
"""The cause of receive-begun-just-in-time, with no race: near the end of the term a receive signed no progress in its first five seconds unless data came.
Right: one that is ended after three has signed some, and one of a delivery with a far end still has not. CONTROL=1 tries only the second."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    film = write(net.tmp / "film", MB)
    sent = {user: net.send(film, user, "--expires", term)["delivery"] for user, term in [("bob", "20m"), ("carol", "20d")]}
    for relay in net.nodes("relay"):
        net.signal(relay, signal.SIGSTOP)

    def shows(user):
        began = time.monotonic()
        receive = net.start(user, "receive", sent[user], "--out", net.tmp / user)
        time.sleep(3)
        receive.kill()
        need(time.monotonic() - began < 5, "the kill came late")
        return net.ok("alice", "status", sent[user], "--json")["recipients"][0]["state"] == "receiving"
    far, near = shows("carol"), os.environ.get("CONTROL") or any(shows("bob") for _ in range(5))
    for relay in net.nodes("relay"):
        net.signal(relay, signal.SIGCONT)
    right(near, "FAULT: nothing holds off the release in a receive's first seconds")
    right(not far, "FAULT: a receive that got nothing is on record, though no release is near")
    print("only the receive near the end has signed")
