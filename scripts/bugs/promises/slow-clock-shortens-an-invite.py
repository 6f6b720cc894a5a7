#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing and shortens no term". docs/operators.md: an invite works "within 30 days or the time in --expires".
# The operator's computer, which is online, is a day slow. Right: an invite with --expires 12h works at once, or `invite` warns of the clock.
# CONTROL=1: the clock is right. Needs cc, on x86-64.
from prelude import *


up("--relays", "3")
made = baton("operator", "network", "invite", "--dir", net, "--user", "carol", "--expires", "12h", through=wrong_clock(-86400))
joined = baton("carol", "join", made.last["invite"], must=False)
print("invite says:", repr(made.stderr), "\njoin: exit", joined.returncode, joined.stderr.strip())
if "expired" in joined.stderr and "clock" not in made.stderr:
    end(1, "a new invite for 12 hours has expired already, and `invite` gave no warning")
assert joined.returncode == 0 or "clock" in made.stderr
end(0, "the invite works, or its maker was warned")
