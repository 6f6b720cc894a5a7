#!/usr/bin/env python3
# Promise (docs/reference.md, The log): oldest first; a key is collected before the receipt.
# Alice sends while her clock is an hour fast. Right: each log has `collected` before `signed`. CONTROL=1: her clock is right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
for n in range(12):
    baton("bob", "receive", id := send(f"film{n}", "--to", "bob", through=wrong_clock(3600)), "--out", "in")
    events = [line["event"] for line in baton("alice", "log", id).lines]
    if events.index("signed") < events.index("collected"):
        end(1, f"the log has the receipt before the key: {events}")
end(0, "every log has the key before the receipt")
