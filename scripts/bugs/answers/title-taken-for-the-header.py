#!/usr/bin/env python3
"""A list has a title above its header, and the title has a word such as "Recipients" or "Contact". The title is taken for the header, and the header is refused as a person.
guide: "a header with `id` or `name`, and lines above the header are skipped". Commit 8591c22 read all of these. Right: each list is taken. CONTROL=1 has other words in the titles."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    bob, film = net.cluster["users"]["bob"]["id"], write(net.tmp / "film", 1000)
    lists = [("Recipients", f"\nid\n{bob}\n"), ("Recipients:", "\n\nName\nbob\n"), ("Contact", f",Alice Smith\nName,Baton address\nBob,{bob}\n"), ("Name", f",Spring mix\nCompany,ID\nNorth,{bob}\n")]
    refused = []
    for word, rest in lists:
        (net.tmp / "list.csv").write_text(("Houses" if os.environ.get("CONTROL") else word) + rest)
        done = net.run("alice", "send", film, "--to-file", net.tmp / "list.csv", "--dry-run")
        if done.returncode:
            refused.append(word)
            print(done.stderr.splitlines()[0])
    right(not refused, f"FAULT: the header is refused below the titles {refused}")
    print("all lists are taken")
