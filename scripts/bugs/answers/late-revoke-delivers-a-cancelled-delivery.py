#!/usr/bin/env python3
# Promise (docs/design/record.md): "an edit that the release has overtaken leaves the record as it was".
# Bob has signed and Carol has not. Deputy Dora's `revoke carol` stalls for a few seconds, and meanwhile Alice cancels, and the data is released.
# Right: the delivery stays cancelled, with Carol waiting. CONTROL=1: the cancel comes before the revoke.
from prelude import *


up("--relays", "3", "--users", "alice,bob,carol,dora")
baton("alice", "deputy", "add", "dora")


def play(calls):  # one delivery for each moment at which the line may stall
    id = send(f"film{calls}", "--to", "bob", "--to", "carol")
    baton("bob", "receive", id, "--out", f"in{calls}")
    env, stalled, mended = bad_line(5 + calls % 5)
    if CONTROL:
        baton("alice", "cancel", id)
    revoking = ThreadPoolExecutor().submit(baton, "dora", "revoke", id, "--to", "carol", must=False, env=env)
    stalled.wait(6)
    baton("alice", "cancel", id)
    time.sleep(2)
    before = baton("alice", "status", id).last
    mended.set()
    return before, revoking.result().returncode, baton("alice", "status", id).last


ended = [case for case in ThreadPoolExecutor(4).map(play, range(15)) if case[0]["released"] and case[0]["state"] == "cancelled"]
assert ended
for before, code, after in ended:
    if after["state"] != "cancelled":
        end(1, f"a delivery that was cancelled and released is now {after['state']}; the late revoke exits {code}")
end(0, "every cancelled delivery stayed so")
