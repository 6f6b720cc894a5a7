#!/usr/bin/env python3
# Promise (docs/promises.md, record.md): no later read returns less; `delivered` means that all have signed; an edit that is told "can't be changed" changes nothing.
# Bob, the only recipient, has signed. Alice's `add carol` stalls for a few seconds as --expires runs out. Meanwhile `status` says delivered and released.
# The add then exits 1. Right: the delivery stays `delivered`. CONTROL=1: the add begins after the expiry.
from prelude import *


up("--relays", "3", "--users", "alice,bob,carol", "--time-scale", "200")  # so that Bob's lease is over in 10 s


def play(n, calls):  # three deliveries for each moment at which the line may stall
    id, began = send(f"film{n}", "--to", "bob", "--expires", "20s"), time.time()
    baton("bob", "receive", id, "--out", f"in{n}")
    env, stalled, mended = bad_line(calls)
    time.sleep(began + (24 if CONTROL else 15) - time.time())
    adding = ThreadPoolExecutor().submit(baton, "alice", "add", id, "--to", "carol", must=False, env=env)
    while not (before := baton("alice", "status", id).last)["released"]:
        assert time.time() < began + 60
        time.sleep(0.5)
    mended.set()
    print(f"turn {calls}: stalled {stalled.is_set()}, add exits {adding.result().returncode}:", adding.result().stderr.splitlines()[1:2], before["state"], "->", baton("alice", "status", id).last["state"])
    return id, before, adding.result()


refused = [case for case in ThreadPoolExecutor(15).map(play, range(15), [6, 7, 8, 9, 10] * 3) if case[2].returncode == 1 and case[1]["state"] == "delivered"]
assert refused
for id, before, add in refused:
    if (after := baton("alice", "status", id).last)["state"] != "delivered":
        print("add:", add.stderr.strip(), "\nstatus:", after["state"], [(r["name"], r["standing"]) for r in after["recipients"]])
        print("Alice's proof:", baton("alice", "proof", id, "--out", "a.proof").last["state"], "; Bob's status:", baton("bob", "status", id).last["state"])
        end(1, f"a delivery that was `delivered` and released is now `{after['state']}` for good, by an add that exited 1")
end(0, "every delivery stayed delivered after its refused add")
