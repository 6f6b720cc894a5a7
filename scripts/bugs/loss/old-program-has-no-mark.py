#!/usr/bin/env python3
"""As other-home-ends-the-overtime, with the program of da7122e in one of the two homes, and new nodes. Bob's slow download is the old program's, and Carol's is the new one's.
Each key then signs in its other home, and the data is deleted under the slow download (C13). Right: both end with the files, as they do alone (CONTROL=1)."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    film, old = write(net.tmp / "film", 9 * MB), os.environ["BATON_DA7122E"]
    programs = {"bob": (old, net.binary), "carol": (net.binary, old)}
    sent = {user: net.send(film, user, "--keep", "0")["delivery"] for user in programs}

    def receive(user, place, program, limit):
        home = shutil.copytree(net.home(user), net.tmp / f"{user}-{place}")
        net.procs.append(subprocess.Popen([program, "receive", sent[user], "--out", home / "in", "--limit", limit], env={**os.environ, "BATON_HOME": str(home)}))
        return net.procs[-1]
    slow = {user: receive(user, "desk", pair[0], "300kB") for user, pair in programs.items()}
    until(lambda: all(net.ok("alice", "status", id, "--json")["recipients"][0]["percent"] for id in sent.values()), 60, "no progress")
    if not os.environ.get("CONTROL"):
        quick = [receive(user, "laptop", pair[1], "3MB") for user, pair in programs.items()]
        need(not any([p.wait() for p in quick]) and all(p.poll() != 0 for p in slow.values()), "the other homes were not first")
    lost = [user for user, p in slow.items() if p.wait() or digest(net.tmp / f"{user}-desk/in/film") != digest(film)]
    right(not lost, f"FAULT: the data was deleted under the slow downloads of {lost}")
    print("both have the files")
