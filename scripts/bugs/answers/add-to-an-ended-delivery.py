#!/usr/bin/env python3
"""Bob and Carol were each revoked alone, and the delivery is cancelled. `add --to @crew` then names nobody, and exits 0 as if the delivery could still be added to.
Right: it fails, as `add --to bob` does (CONTROL=1)."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    net.ok("alice", "group", "add", "crew", "bob", "carol")
    id = net.send(write(net.tmp / "film", 1000), "@crew,dave")["delivery"]
    for user in "bob", "carol":
        net.ok("alice", "revoke", id, "--to", user)
    net.ok("alice", "add", id, "--to", "@crew")
    net.ok("alice", "cancel", id)
    added = net.run("alice", "add", id, "--to", "bob" if os.environ.get("CONTROL") else "@crew")
    right(added.returncode != 0 and "is cancelled" in added.stderr, f"FAULT: it exits {added.returncode}")
    print("it says that the delivery is cancelled")
