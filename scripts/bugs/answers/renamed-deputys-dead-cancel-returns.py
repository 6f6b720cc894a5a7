#!/usr/bin/env python3
# Promise (docs/reference.md, Deputies): a `deputy remove` that exits 0 has overruled any change that she had only begun, and edits work until the data is deleted.
# Deputy Dora's `cancel` reaches one record node of five. Alice removes her, with exit 0. The nodes restart in turn, as for an upgrade. Alice names Dora again.
# Right: Alice can still add a recipient, and remove Dora again, as without the restarts (CONTROL=1).
from prelude import *


def baton(user, *args, must=True, quiet=False):
    done = subprocess.run([BATON, *args, "--json", "--timeout", "30s"], env=home(user), capture_output=True, text=True, cwd=work)
    if args[0] != "status" and not quiet:
        print(f"{user}: baton {' '.join(a[:12] for a in args)}: exit {done.returncode}", *[l for l in done.stderr.splitlines() if l.startswith("baton:")], sep="\n    ")
    assert done.returncode == 0 or not must, done.stderr
    return json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else None


def failing_line(spared, calls):
    """A proxy with a delay of 0.3 s. From the caller's calls-th turn to speak on, it passes data only to the ports spared."""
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
                    if not failed.is_set() or port in spared:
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


up("--relays", "4", "--users", "alice,bob,carol,dora")
nodes = json.load(open(net + "/cluster.json"))["nodes"][:5]
baton("alice", "deputy", "add", "dora")
with open(work + "/film", "w") as film:
    film.write("film")
id = baton("alice", "send", "film", "--to", "bob")["delivery"]
proxy, failed = failing_line([int(nodes[0]["addr"].split(":")[1])], 4)  # her fourth turn asks for the votes
started.append(dora := subprocess.Popen([BATON, "cancel", id], env={**home("dora"), "HTTPS_PROXY": proxy}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
assert failed.wait(10)
time.sleep(0.7)
dora.terminate()
time.sleep(12)  # the nodes merge
baton("alice", "deputy", "remove", "dora")
for node in [] if CONTROL else nodes:
    os.kill(node["pid"], signal.SIGTERM)
    time.sleep(2)
    started.append(subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(4)
baton("alice", "deputy", "add", "dora")
assert baton("alice", "status", id)["state"] == "in_custody"
added = baton("alice", "add", id, "--to", "carol", must=False)
removed = baton("alice", "deputy", "remove", "dora", must=False)
if added and removed:
    end(0, "her old cancel stays dead")
end(1, f"her old cancel is back: add {'works' if added else 'is refused'}, and her removal {'works' if removed else 'fails'}")
