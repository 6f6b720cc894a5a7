#!/usr/bin/env python3
# Promise (docs/reference.md, States and The log): `revoked` means "you removed the recipient", and the log lists every revocation with its signer.
# Bob has signed. Deputy Dora's `add carol` stalls for a few seconds, and meanwhile Alice frees the space with `cancel`. The add exits 1, "can't be changed".
# Right: Carol is not shown as revoked, and Alice can send her the files, as the error's hint says. CONTROL=1: the cancel comes before the add.
from prelude import *


up("--relays", "3", "--users", "alice,bob,carol,dora")
baton("alice", "deputy", "add", "dora")


def play(calls):  # one delivery for each moment at which the line may stall
    id = send(f"film{calls}", "--to", "bob")
    baton("bob", "receive", id, "--out", f"in{calls}")
    env, stalled, mended = bad_line(calls)
    if CONTROL:
        baton("alice", "cancel", id)
    adding = ThreadPoolExecutor().submit(baton, "dora", "add", id, "--to", "carol", must=False, env=env)
    stalled.wait(8)
    baton("alice", "cancel", id)
    time.sleep(2)
    mended.set()
    return calls, id, adding.result()


refused = [case for case in ThreadPoolExecutor(5).map(play, range(4, 14)) if case[2].returncode == 1]
assert refused
for calls, id, add in refused:
    if carol := [r for r in baton("alice", "status", id).last["recipients"] if r["name"] == "carol" and r["standing"] == "revoked"]:
        print("add:", add.stderr.strip(), "\nstatus:", carol, "\nlog:", [(l["event"], l.get("recipient_name")) for l in baton("alice", "log", id).lines])
        again = baton("alice", "send", f"film{calls}", "--to", "carol", must=False)
        print("send again: exit", again.returncode, again.stderr.strip())
        end(1, f"nobody ran revoke, yet status shows Carol as revoked, and a new send to her exits {again.returncode}")
end(0, "no refused add left Carol revoked")
