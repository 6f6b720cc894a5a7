#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing". docs/reference.md: no user's clock affects the times of handoffs and receipts.
# Alice has just sent, and Bob has signed. With her clock a day fast, she runs `log --since 12h`.
# Right: it lists the handoff and the receipt, or warns of the clock. CONTROL=1: her clock is right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
baton("bob", "receive", send("film", "--to", "bob"), "--out", "in")
log = baton("alice", "log", "--since", "12h", through=wrong_clock(86400))
print("log:", events := [line["event"] for line in log.lines], repr(log.stderr))
if not {"handed_off", "signed"} <= set(events) and "clock" not in log.stderr:
    end(1, "log --since 12h silently leaves out a handoff and a receipt that are seconds old")
end(0, "the log has the handoff and the receipt")
