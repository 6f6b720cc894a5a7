#!/usr/bin/env python3
# Promise (docs/reference.md, Share links): with --link-expires, a link lapses unless it is used "within that time of the handoff, or of a later `add`".
# Alice's `add --to-link North --link-expires 20s` loses its connection before any record node hears of the link, and exits 75. Over 20 s later she runs it again.
# Right: the link that the second add prints works for 20 s. CONTROL=1: there is no first add.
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


up("--relays", "3", "--users", "alice,bob")


def play(calls):  # one delivery for each moment at which the line may fail
    id = send(f"film{calls}", "--to", "bob")
    add = ["add", id, "--to-link", "North", "--link-expires", "20s"]
    if not CONTROL and baton("alice", *add, "--timeout", "6s", must=False, env=bad_line(calls)[0]).returncode != 75:
        return None
    time.sleep(21)
    if len(baton("alice", "status", id).last["recipients"]) > 1:  # it got through
        return None
    link = baton("alice", *add).last["links"][0]
    got = baton(f"north{calls}", "receive", link["link"], "--out", f"in{calls}", must=False)
    print(f"turn {calls}: at {time.strftime('%T', time.gmtime())} add exits 0, with a link that lapses at {link.get('lapses')}; receive exits {got.returncode}", got.stderr.strip() * bool(got.returncode))
    return got


tried = [got for got in ThreadPoolExecutor(7).map(play, range(3, 10)) if got]
assert tried
if any("has lapsed" in got.stderr for got in tried):
    end(1, "add exits 0 and prints a new link that has already lapsed")
assert not any(got.returncode for got in tried)
end(0, "every new link works")
