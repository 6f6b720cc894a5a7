#!/usr/bin/env python3
# Promise (CHANGELOG.md): "A deputy who is removed during her edit exits 0 if it is in effect".
# Deputy Dora's line to three of five record nodes stalls for a moment during her `revoke`, and meanwhile Alice removes her. Then the line is sound again.
# Right: her command ends, with 0 if the revocation is in effect. CONTROL=1: the line stalls to all five nodes.
from prelude import *


moments = range(9, 15)
nodes = up("--relays", "3", "--users", ",".join(["bob", "carol", *[f"{who}{n}" for n in moments for who in ("alice", "dora")]]))
spared = [] if CONTROL else [int(node["addr"].split(":")[1]) for node in nodes[:2]]


def play(calls):  # one sender for each moment at which the line may stall
    alice, dora = f"alice{calls}", f"dora{calls}"
    baton(alice, "deputy", "add", dora)
    id = baton(alice, "send", "film", "--to", "bob,carol", "--again").last["delivery"]
    env, stalled, mended = bad_line(calls, spared)
    started.append(edit := subprocess.Popen([BATON, "revoke", id, "--to", "carol"], env=home(dora) | env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
    stalled.wait(8)
    time.sleep(0.2)
    baton(alice, "deputy", "remove", dora, must=False)  # it exits 1 while her edit has its votes
    mended.set()
    try:
        edit.wait(int(os.environ.get("WAIT", 40)))
    except subprocess.TimeoutExpired:
        edit.kill()
    said = edit.communicate()[1]
    return edit.returncode, any(r.get("revoked") for r in baton(alice, "status", id).last["recipients"]), said


with open(work + "/film", "w") as film:
    film.write("film")
for _ in range(4):
    for code, revoked, said in list(ThreadPoolExecutor(6).map(play, moments)):
        if revoked and code in (75, -signal.SIGKILL):
            print(said[-600:])
            end(1, "her revocation is in effect and all nodes answer, but her command " + ("exits 75" if code == 75 else "still waits"))
end(0, "each of her commands ended")
