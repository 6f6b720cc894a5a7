#!/usr/bin/env python3
# Promise (docs/promises.md): queries give up after 11 s, unless their answers are still arriving. The checker allows 15 s.
# `sent` lists 12 live deliveries on a machine so busy that it runs for only 2 ms in every 400. All nodes answer at once.
# Right: it ends within 15 s, whatever its result, as on an idle machine (CONTROL=1).
import atexit, os, shutil, signal, subprocess, sys, tempfile, time, traceback
B, D, CONTROL = os.environ["BATON"], tempfile.mkdtemp(), os.environ.get("CONTROL")
os.chdir(D)
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
def run(home, *args, **env):
    return subprocess.run([B, *args], env={**ENV, "BATON_HOME": f"{D}/n/users/{home}", **env}, input="", capture_output=True, text=True)
def tidy(): run("alice", "dev", "down", "--dir", "n"); shutil.rmtree(D, ignore_errors=True)
def end(code, text): print(text); sys.exit(code)
atexit.register(tidy)
sys.excepthook = lambda *e: (traceback.print_exception(*e), tidy(), os._exit(2))
def must(*args):
    done = run(*args)
    return done.stdout if done.returncode == 0 else end(2, "setup failed: " + done.stderr)

must("alice", "dev", "up", "--dir", "n", "--relays", "12")
for i in range(12):
    open(f"reel{i}", "wb").write(os.urandom(200_000))
    must("alice", "send", f"reel{i}", "--to", "bob", *[f"--to-link=house{j}" for j in range(10)])
for pause in (0.4, 0.4):
    subprocess.run(["find", "n/users/alice", "-name", "statuses.*", "-delete"], check=True)  # as if every record had changed
    began = time.time()
    sent = subprocess.Popen([B, "sent", "--json"], env={**ENV, "GOMAXPROCS": "1", "BATON_HOME": f"{D}/n/users/alice"}, stdout=open("list", "w"))
    while sent.poll() is None:
        time.sleep(0.002)
        if not CONTROL: sent.send_signal(signal.SIGSTOP); time.sleep(pause); sent.send_signal(signal.SIGCONT)
    took = time.time() - began
    if took > 15: end(1, f"the list took {took:.0f} s, and exits {sent.returncode}")
end(0, "every list kept its time")
