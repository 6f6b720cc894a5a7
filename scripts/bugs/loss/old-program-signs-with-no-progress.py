#!/usr/bin/env python3
"""As old-program-has-no-mark, but the program of da7122e finds the files in place, and so signs its receipt with no progress before it. The data is deleted under the
new program's slow download in the key's other home (C13). Right: that ends with the files, as it does alone (CONTROL=1)."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    film, old = write(net.tmp / "film", 2 * MB), os.environ["BATON_DA7122E"]
    programs = {"carol": (net.binary, old)}
    sent = {user: net.send(film, user, "--keep", "0")["delivery"] for user in programs}

    def receive(user, place, program, limit):
        home = shutil.copytree(net.home(user), net.tmp / f"{user}-{place}")
        if place == "laptop":
            (home / "in").mkdir()
            shutil.copy(film, home / "in")
        net.procs.append(subprocess.Popen([program, "receive", sent[user], "--out", home / "in", "--limit", limit], env={**os.environ, "BATON_HOME": str(home)}))
        return net.procs[-1]
    slow = {user: receive(user, "desk", pair[0], "100kB") for user, pair in programs.items()}
    until(lambda: all(net.ok("alice", "status", id, "--json")["recipients"][0]["percent"] for id in sent.values()), 60, "no progress")
    if not os.environ.get("CONTROL"):
        quick = [receive(user, "laptop", pair[1], "1GB") for user, pair in programs.items()]
        need(not any([p.wait() for p in quick]) and all(p.poll() != 0 for p in slow.values()), "the other homes were not first")
    lost = [user for user, p in slow.items() if p.wait() or digest(net.tmp / f"{user}-desk/in/film") != digest(film)]
    right(not lost, f"FAULT: the data was deleted under the slow downloads of {lost}")
    print("it has the files")
