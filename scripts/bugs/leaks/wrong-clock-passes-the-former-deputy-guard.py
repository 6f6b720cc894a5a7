#!/usr/bin/env python3
# Promise (docs/versions.md): if a deputy who is now removed added any recipient, "to that version or an older one, you must name the recipients yourself".
# docs/promises.md: "A wrong clock breaks nothing". Deputy Dora adds Eve to version 1. Alice sends version 2 with a clock that is an hour fast.
# Her clock is put right. She removes Dora, and sends version 3 without naming anyone. Right: that send is refused.
# CONTROL=1: her clock is always right. Needs cc, on x86-64.
from prelude import *


def correct(id, text, **more):
    with open(work + "/film", "w") as film:
        film.write(text)
    return baton("alice", "send", "film", "--replaces", id, **more)


up("--relays", "3", "--users", "alice,bob,dora,eve")
baton("alice", "deputy", "add", "dora")
baton("dora", "add", first := send("film", "--to", "bob"), "--to", "eve")
second = correct(first, "second cut", through=wrong_clock(3600)).last["delivery"]
baton("alice", "deputy", "remove", "dora")
third = correct(second, "third cut, after the removal", must=False)
print("version 3: exit", third.returncode, *[line for line in third.stderr.splitlines() if line.startswith("baton:")], sep="\n  ")
if third.returncode == 2 and "deputy" in third.stderr:
    end(0, "the send asks for the recipients' names")
baton("eve", "receive", third.last["delivery"], "--out", "in")
end(1, f"the removed deputy's pick is carried over, and reads {open(work + '/in/film').read()!r}")
