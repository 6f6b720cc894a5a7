#!/usr/bin/env python3
# Promise (docs/design/custody.md): of two running copies of a relay, "the later copy stops". docs/promises.md: "A wrong clock breaks nothing".
# A relay has moved to a new computer and taken lots there. The old computer, whose clock is an hour slow, starts its stale copy of the folder.
# Right: the stale copy stops. CONTROL=1: its clock is right. Needs cc, on x86-64.
from prelude import *


relay = [n for n in up("--relays", "3") if n["role"] == "relay"][0]
subprocess.run(["cp", "-a", relay["dir"], work + "/old"], check=True)
id = send("film", "--to", "bob")
subprocess.run([BATON, "relay", "set", "--dir", work + "/old", "--listen", "127.0.0.1:7999"], check=True)
started.append(stale := subprocess.Popen([*wrong_clock(-3600), BATON, "relay", "run", "--dir", work + "/old"], stderr=open(work + "/old.log", "w")))
runs = lambda: os.path.exists(f"/proc/{relay['pid']}/exe")
for _ in range(600):
    if stale.poll() is None and runs():
        time.sleep(0.1)
if not runs():
    print(said := open(relay["dir"] + "/node.log").read()[-350:], "custody:", baton("alice", "custody", id).last["verdict"])
    assert "already running" in said
    end(1, "the relay with the lots has stopped, and the later, stale copy runs in its place")
assert stale.poll() is not None and "already running" in open(work + "/old.log").read()
end(0, "the later copy has stopped")
