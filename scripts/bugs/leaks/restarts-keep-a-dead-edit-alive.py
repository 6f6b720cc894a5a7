#!/usr/bin/env python3
# Promise (docs/record.md, Releases): "An unfinished promise lapses after 72 hours, so a killed sender can't keep the data for good"; --expires deletes the data.
# A day takes 24 s here. Alice's `expire` loses its connection, so that only two record nodes vote, and exits 75. The delivery's own --expires of five days stands.
# Each day one record node is restarted, in turn. Right: the data is deleted by day 7, since the failed edit lapses on day 3. CONTROL=1: no restarts.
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


DAY, DAYS = 24, 12
records = [n for n in up("--relays", "3", "--time-scale", "3600") if n["role"] == "record"]


def play(calls):  # one delivery for each moment at which the line may fail
    id = send(f"film{calls}", "--to", "bob", "--expires", f"{5 * DAY}s")
    env = bad_line(calls, [int(n["addr"].split(":")[1]) for n in records[:2]])[0]
    return baton("alice", "expire", id, "--expires", f"{5 * DAY + 1}s", "--timeout", "4s", must=False, env=env).returncode == 75 and id


def restart(node):
    os.kill(node["pid"], signal.SIGTERM)
    while os.path.exists(f"/proc/{node['pid']}/exe"):
        time.sleep(0.05)
    time.sleep(0.2)
    started.append(subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    node["pid"] = started[-1].pid


began, ids = time.time(), [id for id in ThreadPoolExecutor(4).map(play, range(3, 7)) if id]
assert ids
time.sleep(1)
for day in range(1, DAYS + 1):
    if not CONTROL:
        restart(records[day % 5])
    time.sleep(began + day * DAY - time.time())
    held = [s for id in ids if not (s := baton("alice", "status", id).last)["released"]]
    print(f"day {(time.time() - began) / DAY:.1f} ({time.strftime('%T', time.gmtime())}):", [(s["state"], "expires", s["expires"]) for s in held], flush=True)
    if not held and day <= 7:
        end(0, "the data is deleted at its expiry")
    elif not held:
        break
assert all(process.poll() is None for process in started[-5:])
end(1, f"a delivery that expires on day 5 was still in custody on day {day - (not held)}, for an edit that failed on day 0")
