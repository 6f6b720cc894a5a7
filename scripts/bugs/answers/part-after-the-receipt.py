#!/usr/bin/env python3
"""Bob has signed, and then takes one file again with `--only`. He is told that the record does not say complete, which it does. Right: he is not told so."""
import sys

sys.path.insert(0, sys.path[0] + "/../promises/lib")
from net import *

with Net(3) as net:
    for name in "ab":
        write(net.tmp / "film" / name, 1000)
    id = net.send(net.tmp / "film")["delivery"]
    net.ok("bob", "receive", id, "--out", net.tmp / "all")
    part = net.run("bob", "receive", id, "--out", net.tmp / "part", "--only", "a")
    need(part.returncode == 0, part.stderr)
    right("only a part" in part.stdout and "not say complete" not in part.stdout, "FAULT: " + part.stdout.splitlines()[0])
    print(part.stdout.splitlines()[0])
