#!/usr/bin/env python3
# Promise (docs/reference.md, Behind a proxy): a refused password is not tried often enough to lock an account.
# During a send, a proxy drops its tunnels and refuses the password. Right: fewer than ten logins fail. CONTROL=1 only drops the tunnels.
import select, socketserver
from prelude import *

outage, refused, accepted = float("inf"), [], []
class Proxy(socketserver.BaseRequestHandler):
    def handle(self):
        try:
            (host, port), began = self.request.recv(4096).split()[1].decode().rsplit(":", 1), time.time()
            if not CONTROL and outage < began < outage + 90:
                refused.append(round(began - outage)); time.sleep(0.5)
                return self.request.sendall(b"HTTP/1.1 407 Login\r\nProxy-Authenticate: Basic\r\n\r\n")
            accepted.append(began)
            with socket.create_connection((host, int(port))) as node:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while not began < outage < time.time():
                    for side in select.select([node, self.request], [], [], 0.05)[0]:
                        if not (data := side.recv(1 << 16)): return
                        (node if side is self.request else self.request).sendall(data)
        except (OSError, IndexError): pass
class Server(socketserver.ThreadingTCPServer): daemon_threads, request_queue_size = True, 512
threading.Thread(target=Server(("127.0.0.1", 3128), Proxy).serve_forever, daemon=True).start()
up("--relays", "30")
open("reel", "wb").write(os.urandom(40_000_000))
outage = time.time() + 8
done = run("alice", "send", "reel", "--to", "bob", "--limit", "2MB", "--timeout", "20s", HTTPS_PROXY="http://ann:right@127.0.0.1:3128")
print(*done.stderr.splitlines()[-2:], f"logins were refused after {refused} s", sep="\n")
if not refused and not CONTROL: end(2, "the send missed the outage")
end(int(len(refused) >= 10), f"{len(refused)} logins failed")
