#!/usr/bin/env python3
# Promise (docs/promises.md): one record node of five may answer stale, and "Faults cost time, never an error".
# One node signs for writes that it does not store (BATONLAB). A house that sends by an upload link can't reach one honest node for a moment.
# Right: each send ends well. CONTROL=1: no node lies.
from prelude import *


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
    sent = baton(f"house{n}", "send", "film", "--request", link, must=False, env={"HTTPS_PROXY": f"http://127.0.0.1:{server.getsockname()[1]}"})
    if sent.returncode == 1:
        end(1, f"send {n + 1} exits 1: {sent.stderr.splitlines()[-1]}")
    assert sent.returncode == 0, sent.stderr
end(0, "all 25 sends ended well")
