#!/usr/bin/env python3
# Promise (docs/versions.md): a correction inherits "the longer of the period with which the earlier version was sent and the one that `baton expire` has given it".
# Alice sends with --expires 10m and then gives the delivery an hour. Deputy Dora's `expire` loses its connection. Later Alice removes Dora, and sends a correction.
# Right: the correction gets an hour. CONTROL=1: Dora is not removed.
import json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

BATON, CONTROL = os.environ["BATON"], os.environ.get("CONTROL")
work = tempfile.mkdtemp()
net, started = work + "/net", []


def end(code, text):
    for process in started:
        process.kill()
    subprocess.run([BATON, "dev", "down", "--dir", net], capture_output=True)
    shutil.rmtree(work, ignore_errors=True)
    print(text, flush=True)
    os._exit(code)


sys.excepthook = lambda *error: end(2, f"setup failed: {error[1]!r}")
home = lambda user: {**os.environ, "BATON_HOME": f"{net}/users/{user}"}


def baton(user, *args, must=True, quiet=False):
    done = subprocess.run([BATON, *args, "--json", "--timeout", "30s"], env=home(user), capture_output=True, text=True, cwd=work)
    if args[0] != "status" and not quiet:
        print(f"{user}: baton {' '.join(a[:12] for a in args)}: exit {done.returncode}", *[l for l in done.stderr.splitlines() if l.startswith("baton:")], sep="\n    ")
    assert done.returncode == 0 or not must, done.stderr
    return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None


def failing_line(spared, calls):
    """A proxy with a delay of 0.3 s. From the caller's calls-th turn to speak on, it passes data only to the port spared."""
    server, failed = socket.create_server(("127.0.0.1", 0)), threading.Event()
    turn = {"count": 0, "last": 0}

    def carry(source, sink, port):
        try:
            while data := source.recv(1 << 16):
                if port:
                    turn["count"] += time.time() - turn["last"] > 0.2
                    turn["last"] = time.time()
                    if turn["count"] >= calls:
                        failed.set()
                    if not failed.is_set() or port == spared:
                        sink.sendall(data)
                else:
                    time.sleep(0.3)
                    try:
                        data += source.recv(1 << 20, socket.MSG_DONTWAIT)
                    except BlockingIOError:
                        pass
                    if not failed.is_set():
                        sink.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            near, _ = server.accept()
            if not (request := near.recv(4096)):
                continue
            port = int(request.split()[1].split(b":")[1])
            far = socket.create_connection(("127.0.0.1", port))
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for args in (near, far, port), (far, near, None):
                threading.Thread(target=carry, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}", failed


subprocess.run([BATON, "dev", "up", "--dir", net, "--relays", "4", "--users", "alice,bob,dora"], check=True, capture_output=True)
baton("alice", "deputy", "add", "dora")


def prepare(n, calls):
    """Sends a delivery, and returns its id unless Dora's change got through."""
    with open(f"{work}/film{n}", "w") as film:
        film.write(f"film {n}")
    id = baton("alice", "send", f"film{n}", "--to", "bob", "--expires", "10m", quiet=True)["delivery"]
    baton("alice", "expire", id, "--expires", "1h", quiet=True)
    proxy, failed = failing_line(None, calls)
    started.append(dora := subprocess.Popen([BATON, "expire", id, "--expires", "30d"], env={**home("dora"), "HTTPS_PROXY": proxy, "NO_PROXY": "", "no_proxy": ""}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    failed.wait(6)
    dora.terminate()
    dora.wait()
    return baton("alice", "status", id)["expires_seconds"] == 3600 and id


moments = [3, 4, 5, 6] * 4  # one delivery for each moment at which her line may fail
ids = {n: id for n, id in enumerate(ThreadPoolExecutor(8).map(prepare, range(len(moments)), moments)) if id}
assert ids
time.sleep(20)
if not CONTROL:
    assert "overruled" in subprocess.run([BATON, "deputy", "remove", "dora"], env=home("alice"), capture_output=True, text=True, check=True).stderr
periods = []
for n, id in ids.items():
    with open(f"{work}/film{n}", "a") as film:
        film.write(" corrected")
    periods.append(baton("alice", "status", baton("alice", "send", f"film{n}", "--replaces", id, quiet=True)["delivery"])["expires_seconds"])
print("the corrections' periods:", periods)
end(*(1, "a correction inherits only the time that was left at the deputy's removal") if min(periods) < 3600 else (0, "every correction has an hour"))
