#!/usr/bin/env python3
# Promise (docs/promises.md): "A wrong clock breaks nothing", and with silent relays "a receive waits for up to three days".
# Bob's computer starts five days slow. His receive waits for relays that are restarting, and meanwhile his clock is put right.
# Right: it goes on waiting, and ends well. CONTROL=1: his clock is right all along. Needs cc, on x86-64.
from prelude import *


relays = [n for n in up("--relays", "3") if n["role"] == "relay"]
id = send("film", "--to", "bob")
for relay in relays:
    os.kill(relay["pid"], signal.SIGKILL)
started.append(bob := subprocess.Popen([*wrong_clock(-5 * 86400), BATON, "receive", id, "--out", "in"], env=home("bob"), cwd=work, stderr=subprocess.PIPE, text=True))
time.sleep(15)
assert bob.poll() is None
subprocess.run([work + "/skew", "-p", str(bob.pid), "0"], check=True)
time.sleep(10)
started += [subprocess.Popen(relay["command"], stderr=subprocess.DEVNULL) for relay in relays]
print(said := bob.communicate(timeout=200)[1])
if "gave up after" in said:
    end(1, f"the receive exits {bob.returncode}, 'gave up after 72h', within 25 s")
assert bob.returncode == 0
end(0, "the receive waited, and ended well")
