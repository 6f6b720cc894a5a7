#!/usr/bin/env python3
# Promise (docs/promises.md): one record node of five may answer stale, and "Faults cost time, never an error".
# One node signs for writes that it does not store (BATONLAB). A house that sends by an upload link can't reach one honest node for a moment.
# Right: each send ends well. CONTROL=1: no node lies.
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


liar, late = [n for n in up("--relays", "3") if n["role"] == "record"][:2]
if not CONTROL:
    os.kill(liar["pid"], signal.SIGKILL)
    time.sleep(1)
    started.append(subprocess.Popen([os.environ["BATONLAB"], "lie", "node", os.environ.get("LIE", "stale"), "--dir", liar["dir"]], stderr=subprocess.DEVNULL))
    time.sleep(4)
server, back = socket.create_server(("127.0.0.1", 0)), 0


def carry(source, sink):
    try:
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def connect(near):
    try:
        addr = near.recv(4096).split()[1].decode()
        if addr == late["addr"] and time.time() < back:
            raise OSError
        far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    except (OSError, IndexError):
        return near.close()
    threading.Thread(target=carry, args=(far, near), daemon=True).start()
    carry(near, far)


def serve():
    while True:
        threading.Thread(target=connect, args=server.accept()[:1], daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
with open(work + "/film", "w") as film:
    film.write("film")
for n in range(25):
    link, back = baton("alice", "request", f"House {n}", "--max", "1MB").last["link"], time.time() + 0.05 * (1 + n % 8)
    sent = baton(f"house{n}", "send", "film", "--request", link, must=False, env={"HTTPS_PROXY": f"http://127.0.0.1:{server.getsockname()[1]}", "NO_PROXY": "", "no_proxy": ""})
    if sent.returncode == 1:
        end(1, f"send {n + 1} exits 1: {sent.stderr.splitlines()[-1]}")
    assert sent.returncode == 0, sent.stderr
end(0, "all 25 sends ended well")
