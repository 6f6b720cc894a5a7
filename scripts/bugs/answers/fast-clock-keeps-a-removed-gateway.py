#!/usr/bin/env python3
# Promises: "A wrong clock breaks nothing" (docs/promises.md); a gateway can be removed while the root key is offline (docs/operators.md).
# The operator adds a gateway with a clock that is a day fast. Then he removes the first gateway on an offline machine with a right clock, in a folder from an earlier backup,
# and brings the file to a gateway as the manual says. Right: the first gateway is removed, or `network update` fails. CONTROL=1: the clock is right. Needs cc, on x86-64.
from prelude import *


def run(*args, through=[]):
    done = subprocess.run([*through, BATON, *args], capture_output=True, text=True, cwd=work)
    print(*args[:2], "exits", done.returncode, done.stdout[:200].strip(), done.stderr[:300].strip())
    return done


gateway = [n for n in up("--relays", "1", "--gateway", "127.0.0.1:4441") if n["role"] == "gateway"][0]
assert run("network", "backup", "--dir", net, "--out", "backup").returncode == 0
assert run("network", "restore", "--dir", "vault", "--from", "backup").returncode == 0
open(work + "/card", "w").write(run("gateway", "init", "--dir", "second", "--network", net + "/network.json", "--addr", "127.0.0.1:4442", "--limit", "1Gbit").stdout)
assert run("network", "gateways", "--dir", net, "--add", "card", through=wrong_clock(86400)).returncode == 0
assert run("network", "gateways", "--dir", "vault", "--remove", "127.0.0.1:4441", through=["unshare", "-n"]).returncode == 0
if run("network", "update", "vault/network.json", "--dir", gateway["dir"]).returncode:
    end(0, "the update says that it can't take the list")
stop(gateway)
started.append(subprocess.Popen(gateway["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
time.sleep(8)
assert started[0].poll() is None
if not within(60, lambda: "4441" not in run("network", "gateways", "--dir", net).stdout):
    end(1, "every step exits 0, and the removed gateway is still listed")
end(0, "the gateway is removed")
