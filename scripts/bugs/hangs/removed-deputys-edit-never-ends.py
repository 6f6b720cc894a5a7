#!/usr/bin/env python3
# Promise (CHANGELOG.md): "A deputy who is removed during her edit exits 0 if it is in effect".
# Deputy Dora's line to three of five record nodes stalls for a moment during her `revoke`, and meanwhile Alice removes her. Then the line is sound again.
# Right: her command ends, with 0 if the revocation is in effect. CONTROL=1: the line stalls to all five nodes.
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
    baton(alice, "deputy", "remove", dora)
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
