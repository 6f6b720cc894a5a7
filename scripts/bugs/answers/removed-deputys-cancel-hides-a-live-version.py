#!/usr/bin/env python3
# Promise (docs/versions.md): `cancel` ends one version, and names the others that stay.
# Deputy Dora cancels version 2 of a package, and Alice removes her just after that is on record. Version 1 is still live.
# Right: if Dora's command exits 0, it tells her that another version stays. CONTROL=1 leaves the removal out.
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


sys.excepthook = lambda *error: end(2, f"setup failed in line {error[2].tb_lineno}: {error[1]!r}")
home = lambda user: {**os.environ, "BATON_HOME": f"{net}/users/{user}"}


def up(*args):
    subprocess.run([BATON, "dev", "up", "--dir", net, *args], check=True, capture_output=True)
    return json.load(open(net + "/cluster.json"))["nodes"]


def baton(user, *args, must=True, env={}, through=[]):
    """Runs a command. The result's `lines` are its JSON objects, and `last` is the last of them."""
    done = subprocess.run([*through, BATON, *args, "--json"] + ["--timeout", "30s"] * ("--timeout" not in args), env=home(user) | env, capture_output=True, text=True, cwd=work)
    assert done.returncode == 0 or not must, done.stderr
    done.lines = [json.loads(line) for line in done.stdout.splitlines()]
    done.last = done.lines[-1] if done.lines else None
    return done


def send(name, *args, **more):
    with open(f"{work}/{name}", "w") as film:
        film.write(name)
    return baton("alice", "send", name, *args, **more).last["delivery"]


def bad_line(calls, spared=()):
    """A proxy with a delay of 0.3 s. From the caller's calls-th turn to speak on, it stalls, except towards the ports spared.
    Returns the caller's environment, an event for the stall, and an event that ends the stall."""
    server, stalled, mended = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
    turn = {"count": 0, "last": 0}

    def carry(source, sink, port):
        try:
            while data := source.recv(1 << 16):
                if port:
                    turn["count"] += time.time() - turn["last"] > 0.2
                    turn["last"] = time.time()
                    if turn["count"] >= calls:
                        stalled.set()
                else:
                    time.sleep(0.3)
                    try:
                        data += source.recv(1 << 20, socket.MSG_DONTWAIT)
                    except BlockingIOError:
                        pass
                if stalled.is_set() and port not in spared:
                    mended.wait()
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
    return {"HTTPS_PROXY": f"http://127.0.0.1:{server.getsockname()[1]}", "NO_PROXY": "", "no_proxy": ""}, stalled, mended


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
