#!/usr/bin/env python3
"""No faults. A delivery has passed its --expires, and only Bob's slow download keeps it. `add --to carol` exits 0, Bob ends, and the data is deleted before Carol has heard of it (C15).
Right: it fails, and works after `expire`. CONTROL=1 gives the new term first."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    film = write(net.tmp / "film", 30 * MB)
    sent = net.send(film, "bob", "--expires", "8s")
    id = sent["delivery"]
    slow = net.start("bob", "receive", id, "--out", net.tmp / "bob", "--limit", "100kB")
    time.sleep(11)
    need(not net.ok("alice", "status", id, "--json")["released"], "there was no overtime")
    if os.environ.get("CONTROL"):
        net.ok("alice", "expire", id, "--expires", "1h")
    added = net.run("alice", "add", id, "--to", "carol")
    print(added.returncode, added.stderr)
    if added.returncode:
        right("baton expire" in added.stderr, "FAULT: it does not say what to do")
        net.ok("alice", "expire", id, "--expires", "10s")
        right(net.run("alice", "add", id, "--to", "carol").returncode == 0, "FAULT: it fails after a new term too")
        net.ok("alice", "expire", id, "--expires", "1h")
    slow.terminate()
    net.finish(slow)
    net.ok("bob", "receive", id, "--out", net.tmp / "bob")
    time.sleep(5)
    got = net.run("carol", "receive", id, "--out", net.tmp / "carol")
    right(got.returncode == 0, f"FAULT: add exited 0, and Carol's receive exits {got.returncode}")
    print("Carol has the files")
