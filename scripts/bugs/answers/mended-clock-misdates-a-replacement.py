#!/usr/bin/env python3
# Promise (docs/reference.md, The log): baton asks the record nodes for the dates that it signs. Alice's clock is a day slow when she starts a correction.
# She heeds the warning and puts it right during the upload. Right: the log dates the replacement now, as in the last release. CONTROL=1: the clock is always right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
first = send("film", "--to", "bob")
open(work + "/film", "wb").write(os.urandom(4_000_000))
started.append(p := subprocess.Popen([*wrong_clock(-86400), BATON, "send", "film", "--replaces", first, "--limit", "4Mbit", "--timeout", "60s"], env=home("alice"), cwd=work))
time.sleep(3)
assert p.poll() is None
subprocess.run([work + "/skew", "-p", str(p.pid), "0"], check=True)
assert p.wait() == 0
times = {line["event"]: line["time"] for line in baton("bob", "log", first).lines}
print(times, baton("bob", "status", first).last)
if times["replaced"] > time.strftime("%FT%T", time.gmtime(time.time() + 3600)):
    end(1, f"every clock was right at the handoff, yet the record says that version 1 was replaced tomorrow, at {times['replaced']}")
end(0, "the replacement has its true date")
