#!/usr/bin/env python3
# Promises: someone who is revoked in any version stays out of all later ones, and a wrong clock breaks nothing.
# Alice's clock is an hour fast when she adds Bob during version 1's upload. She revokes him in version 2, and sends version 3 to a group.
# Right: that send is refused. CONTROL=1: her clock was right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3", "--users", "alice,bob,carol")
baton("alice", "group", "add", "crew", "bob", "carol")
open(work + "/film", "wb").write(os.urandom(12_000_000))
sending = start("alice", "send", "film", "--to", "carol", "--limit", "4Mbit")
assert within(120, lambda: "\nuploading" in open("log").read() and baton("alice", "sent").lines)
sending.send_signal(signal.SIGINT)
sending.wait()
first = baton("alice", "sent").last
assert first["state"] == "uploading"
baton("alice", "add", first["delivery"], "--to", "bob", through=wrong_clock(3600))
assert baton("alice", "send", "film", "--to", "carol").last["delivery"] == first["delivery"]
second = send("film2", "--replaces", first["delivery"])
baton("alice", "revoke", second, "--to", "bob")
open(work + "/film2", "w").write("the third cut")
third = baton("alice", "send", "film2", "--replaces", second, "--to", "@crew", must=False)
print(third.stderr)
if third.returncode == 0 and baton("bob", "receive", third.last["delivery"], "--out", "got", must=False).returncode == 0:
    end(1, "the revoked Bob has version 3, with no --again and no warning")
end(0, "the revoked Bob gets nothing")
