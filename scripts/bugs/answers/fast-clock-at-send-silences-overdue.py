#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing". docs/scripting.md: `overdue` counts "from the handoff, or from when a recipient was added".
# Alice sends while her clock is a day fast. Her watch, with a right clock, is to report whoever has not signed after 2 s. Bob does not sign.
# Right: it reports `overdue`. CONTROL=1: her clock is right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
watch = lambda: [line["event"] for line in baton("alice", "watch", "--sent", "--once", "--overdue", "2s").lines if "event" in line]
watch()
id = send("film", "--to", "bob", through=wrong_clock(86400))
heard = []
for _ in range(3):
    time.sleep(4)
    heard += watch()
print("handed off:", baton("alice", "status", id).last["handed_off"], "now:", time.strftime("%FT%TZ", time.gmtime()), "events:", heard)
assert heard
if "overdue" not in heard:
    end(1, "12 s after the handoff, --overdue 2s has reported nothing")
end(0, "Bob is reported overdue")
