#!/usr/bin/env python3
# Promise (docs/scripting.md, JSON): "`bytes` is the size of the files". Alice's ordinary sends of 1,000 bytes lose their connection, each at another moment.
# Right: `sent --json` gives each one's true size, or none. CONTROL=1: the line holds.
from prelude import *


up("--relays", "3", "--users", "alice,bob")


def play(calls):
    with open(f"{work}/film{calls}", "wb") as film:
        film.write(os.urandom(1000))
    baton("alice", "send", f"film{calls}", "--to", "bob", "--timeout", "6s", must=False, env={} if CONTROL else bad_line(calls)[0])


list(ThreadPoolExecutor(14).map(play, range(3, 17)))
listed = [(s["state"], len(s["recipients"]), s.get("bytes", 1000)) for s in baton("alice", "sent").lines]
print("state, recipients and bytes:", listed)
assert CONTROL or any(not recipients for _, recipients, _ in listed)
if any(size != 1000 for _, _, size in listed):
    end(1, "a send of 1,000 bytes is listed with another size")
end(0, "every size is true")
