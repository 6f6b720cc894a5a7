#!/usr/bin/env python3
# Promise (docs/reference.md, The log): it shows `deputy_removed` to the sender; wrong clocks only make times "look out of order".
# Alice sends while her clock is an hour fast. The clock is put right, and she removes her deputy Dora and later names her again.
# Right: the delivery's log has `deputy_removed`. CONTROL=1: her clock was right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3", "--users", "alice,bob,dora")
baton("alice", "deputy", "add", "dora")
id = send("film", "--to", "bob", through=wrong_clock(3600))
baton("alice", "deputy", "remove", "dora")
baton("alice", "deputy", "add", "dora")
print("log:", events := [line["event"] for line in baton("alice", "log", id).lines])
assert "deputy_added" in events
if "deputy_removed" not in events:
    end(1, "the log has Dora's appointment and leaves out her removal")
end(0, "the log has the removal")
