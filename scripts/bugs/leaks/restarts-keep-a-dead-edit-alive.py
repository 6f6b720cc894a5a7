#!/usr/bin/env python3
# Promise (docs/design/record.md, Releases): "An unfinished promise lapses after 72 hours, so a killed sender can't keep the data for good"; --expires deletes the data.
# A day takes 24 s here. Alice's `expire` loses its connection, so that only two record nodes vote, and exits 75. The delivery's own --expires of five days stands.
# Each day one record node is restarted, in turn. Right: the data is deleted by day 7, since the failed edit lapses on day 3. CONTROL=1: no restarts.
from prelude import *


DAY, DAYS = 24, 12
records = [n for n in up("--relays", "3", "--time-scale", "3600") if n["role"] == "record"]


def play(calls):  # one delivery for each moment at which the line may fail
    id = send(f"film{calls}", "--to", "bob", "--expires", f"{5 * DAY}s")
    env = bad_line(calls, [int(n["addr"].split(":")[1]) for n in records[:2]])[0]
    return baton("alice", "expire", id, "--expires", f"{5 * DAY + 1}s", "--timeout", "4s", must=False, env=env).returncode == 75 and id


def restart(node):
    stop(node)
    started.append(subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    node["pid"] = started[-1].pid


began, ids = time.time(), [id for id in ThreadPoolExecutor(4).map(play, range(3, 7)) if id]
assert ids
time.sleep(1)
for day in range(1, DAYS + 1):
    if not CONTROL:
        restart(records[day % 5])
    time.sleep(max(began + day * DAY - time.time(), 0))
    held = [s for id in ids if not (s := baton("alice", "status", id).last)["released"]]
    print(f"day {(time.time() - began) / DAY:.1f} ({time.strftime('%T', time.gmtime())}):", [(s["state"], "expires", s["expires"]) for s in held], flush=True)
    if not held and day <= 7:
        end(0, "the data is deleted at its expiry")
    elif not held:
        break
assert all(process.poll() is None for process in started[-5:])
end(1, f"a delivery that expires on day 5 was still in custody on day {day - (not held)}, for an edit that failed on day 0")
