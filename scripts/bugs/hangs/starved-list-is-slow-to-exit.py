#!/usr/bin/env python3
# Promise (docs/promises.md): queries give up after 11 s, unless their answers are still arriving. The checker allows 15 s.
# `sent` lists 12 live deliveries on a machine so busy that it runs for only 2 ms in every 400. All nodes answer at once.
# Right: it ends within 15 s, whatever its result, as on an idle machine (CONTROL=1).
from prelude import *

up("--relays", "12")
for i in range(12):
    open(f"reel{i}", "wb").write(os.urandom(200_000))
    must("alice", "send", f"reel{i}", "--to", "bob", *[f"--to-link=house{j}" for j in range(10)])
for pause in (0.4, 0.4):
    subprocess.run(["find", "net/users/alice", "-name", "statuses.*", "-delete"], check=True)  # as if every record had changed
    began = time.time()
    sent = subprocess.Popen([BATON, "sent", "--json"], env={**ENV, "GOMAXPROCS": "1", "BATON_HOME": f"{net}/users/alice"}, stdout=open("list", "w"))
    while sent.poll() is None:
        time.sleep(0.002)
        if not CONTROL: sent.send_signal(signal.SIGSTOP); time.sleep(pause); sent.send_signal(signal.SIGCONT)
    took = time.time() - began
    if took > 15: end(1, f"the list took {took:.0f} s, and exits {sent.returncode}")
end(0, "every list kept its time")
