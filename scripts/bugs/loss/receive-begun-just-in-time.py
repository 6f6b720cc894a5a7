#!/usr/bin/env python3
"""Receives begin three seconds before the end of `--keep` (Bob, who has signed) and of `--expires` (Carol, and Dave, whose first try failed), and the holders take ten to answer.
They have signed no progress yet, so the data is deleted under them. True timers. Right: all get the files. CONTROL=1 begins 25 seconds before."""
import sys
from datetime import datetime

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    film = write(net.tmp / "film", 3 * MB)
    sent = {user: net.send(film, user) for user in ["bob", "carol", "dave"]}
    net.receive("bob", sent["bob"], "film", digest(film))
    write(net.tmp / "taken/film/notes", 10)
    need(net.run("dave", "receive", sent["dave"]["delivery"], "--out", net.tmp / "taken").returncode == 5, "the first try")
    ends = {}
    for user, term, field in ("bob", "--keep", "kept_until"), ("carol", "--expires", "expires"), ("dave", "--expires", "expires"):
        net.ok("alice", "expire", sent[user]["delivery"], term, "30s")
        ends[user] = datetime.fromisoformat(net.ok("alice", "status", sent[user]["delivery"], "--json")[field]).timestamp()
    for relay in net.nodes("relay"):
        net.signal(relay, signal.SIGSTOP)
    receives = {}
    for user in sorted(ends, key=ends.get):
        time.sleep(max(ends[user] - (25 if os.environ.get("CONTROL") else 3) - time.time(), 0))
        need(ends[user] - time.time() > 2, "too late")
        receives[user] = net.start(user, "receive", sent[user]["delivery"], "--out", net.tmp / user)
    time.sleep(max(ends.values()) + 7 - time.time())
    for relay in net.nodes("relay"):
        net.signal(relay, signal.SIGCONT)
    lost = [user for user, receive in receives.items() if net.finish(receive).returncode or digest(net.tmp / user / "film") != digest(film)]
    right(not lost, f"FAULT: the data was deleted under the receives of {lost}")
    print("all have the files")
