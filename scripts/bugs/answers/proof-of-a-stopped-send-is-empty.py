#!/usr/bin/env python3
# Promise (docs/scripting.md, JSON): "`bytes` is the size of the files". Alice's ordinary sends of 1,000 bytes lose their connection, each at another moment.
# Right: `proof --json` gives each one's true size, or none. CONTROL=1: the line holds.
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


up("--relays", "3", "--users", "alice,bob")


def play(calls):
    with open(f"{work}/film{calls}", "wb") as film:
        film.write(os.urandom(1000))
    baton("alice", "send", f"film{calls}", "--to", "bob", "--timeout", "6s", must=False, env={} if CONTROL else bad_line(calls)[0])


list(ThreadPoolExecutor(14).map(play, range(3, 17)))
listed = [(s["state"], len(s["recipients"]), baton("alice", "proof", s["delivery"], "--out", s["delivery"] + ".proof").last.get("bytes", 1000)) for s in baton("alice", "sent").lines]
print("state, recipients and bytes:", listed)
assert CONTROL or any(not recipients for _, recipients, _ in listed)
if any(size != 1000 for _, _, size in listed):
    end(1, "a send of 1,000 bytes has another size in its proof's JSON")
end(0, "every size is true")
