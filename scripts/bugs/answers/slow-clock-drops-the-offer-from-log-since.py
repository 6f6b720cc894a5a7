#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing". Alice's computer is a day slow. She sends, and at once runs `log --since 12h` on it.
# Right: it has every line of the whole log, as in the last release, or warns. CONTROL=1: the clock is right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
slow = wrong_clock(-86400)
send("film", "--to", "bob", through=slow)
whole, recent = baton("alice", "log", through=slow), baton("alice", "log", "--since", "12h", through=slow)
missing = [line["event"] for line in whole.lines if line not in recent.lines]
if missing and not recent.stderr:
    end(1, f"--since 12h silently leaves out what happened a second ago: {missing}")
end(0, "the log of the last 12 hours is whole")
