#!/usr/bin/env python3
# Promise (docs/versions.md): `cancel` ends one version, and names the others that stay.
# Deputy Dora cancels version 2 of a package, and Alice removes her just after that is on record. Version 1 is still live.
# Right: if Dora's command exits 0, it tells her that another version stays. CONTROL=1 leaves the removal out.
from prelude import *


moments = range(6, 10)
up("--relays", "3", "--users", ",".join(["bob", *[f"{who}{n}" for n in moments for who in ("alice", "dora")]]))


def play(calls):  # one sender for each moment at which the line may stall
    alice, dora, ids = f"alice{calls}", f"dora{calls}", []
    baton(alice, "deputy", "add", dora)
    for text in "one", "two":
        with open(f"{work}/film{calls}", "w") as film:
            film.write(text)
        ids.append(baton(alice, "send", f"film{calls}", *(["--replaces", ids[0]] if ids else ["--to", "bob"])).last["delivery"])
    env, stalled, mended = bad_line(calls)
    cancelling = ThreadPoolExecutor().submit(baton, dora, "cancel", ids[1], must=False, env=env)
    stalled.wait(8)
    if not CONTROL:
        baton(alice, "deputy", "remove", dora, must=False)
    mended.set()
    assert baton(alice, "status", ids[0]).last["state"] == "in_custody"
    return cancelling.result(), ids[0]


done = [(cancel, other) for cancel, other in ThreadPoolExecutor(4).map(play, moments) if cancel.returncode == 0]
assert done
for cancel, other in done:
    if other[:12] not in cancel.stderr:
        print(cancel.stderr)
        end(1, "her cancel exits 0, and says nothing of the version that stays")
end(0, "each cancel names the version that stays")
