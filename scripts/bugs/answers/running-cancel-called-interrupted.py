#!/usr/bin/env python3
"""`add` comes between the votes for a `cancel` and its write. It says that a cancel "was interrupted", though that is still running, and ends well.
Right: `add` fails, and does not say only that. CONTROL=1 lets the cancel end first."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    for attempt in range(40):
        id = net.send(write(net.tmp / f"film{attempt}", 1000))["delivery"]
        cancel = net.start("alice", "cancel", id)
        while not os.environ.get("CONTROL") and cancel.poll() is None:  # it runs in short steps, between which the add is tried
            cancel.send_signal(signal.SIGSTOP)
            added = net.run("alice", "add", id, "--to", "bob")
            cancel.send_signal(signal.SIGCONT)
            if added.returncode:
                break
            time.sleep(0.001)
        need(net.finish(cancel).returncode == 0, "the cancel")
        if os.environ.get("CONTROL"):
            added = net.run("alice", "add", id, "--to", "bob")
        if "may yet" in added.stderr or os.environ.get("CONTROL"):
            right("interrupted" not in added.stderr or "still running" in added.stderr, "FAULT: " + added.stderr.splitlines()[0])
            print(added.stderr.splitlines()[0])
            sys.exit(0)
    need(False, "no add came between a cancel's votes and its write")
