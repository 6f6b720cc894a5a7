#!/usr/bin/env python3
# Promise (docs/promises.md, record.md): no later read returns less; `delivered` means that all have signed; an edit that is told "can't be changed" changes nothing.
# Bob, the only recipient, has signed. Alice's `add carol` stalls for a few seconds as --expires runs out. Meanwhile `status` says delivered and released.
# The add then exits 1. Right: the delivery stays `delivered`. CONTROL=1: the add begins after the expiry.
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


up("--relays", "3", "--users", "alice,bob,carol", "--time-scale", "200")  # so that Bob's lease is over in 10 s


def play(n, calls):  # three deliveries for each moment at which the line may stall
    id, began = send(f"film{n}", "--to", "bob", "--expires", "20s"), time.time()
    baton("bob", "receive", id, "--out", f"in{n}")
    env, stalled, mended = bad_line(calls)
    time.sleep(began + (24 if CONTROL else 15) - time.time())
    adding = ThreadPoolExecutor().submit(baton, "alice", "add", id, "--to", "carol", must=False, env=env)
    while not (before := baton("alice", "status", id).last)["released"]:
        assert time.time() < began + 60
        time.sleep(0.5)
    mended.set()
    print(f"turn {calls}: stalled {stalled.is_set()}, add exits {adding.result().returncode}:", adding.result().stderr.splitlines()[1:2], before["state"], "->", baton("alice", "status", id).last["state"])
    return id, before, adding.result()


refused = [case for case in ThreadPoolExecutor(15).map(play, range(15), [6, 7, 8, 9, 10] * 3) if case[2].returncode == 1 and case[1]["state"] == "delivered"]
assert refused
for id, before, add in refused:
    if (after := baton("alice", "status", id).last)["state"] != "delivered":
        print("add:", add.stderr.strip(), "\nstatus:", after["state"], [(r["name"], r["standing"]) for r in after["recipients"]])
        print("Alice's proof:", baton("alice", "proof", id, "--out", "a.proof").last["state"], "; Bob's status:", baton("bob", "status", id).last["state"])
        end(1, f"a delivery that was `delivered` and released is now `{after['state']}` for good, by an add that exited 1")
end(0, "every delivery stayed delivered after its refused add")
