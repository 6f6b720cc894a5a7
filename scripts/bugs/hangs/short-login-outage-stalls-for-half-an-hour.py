#!/usr/bin/env python3
# Promise (docs/reference.md, Behind a proxy): after a later refusal baton tries again, with pauses that grow from 5 s to 30 minutes.
# During a send, a proxy drops its tunnels and refuses the right password for 90 s, as when its directory restarts.
# Right: the send goes on within three minutes of the proxy's recovery. CONTROL=1 only drops the tunnels.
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
up("--relays", "12")
open("reel", "wb").write(os.urandom(40_000_000))
outage = time.time() + 8
done = run("alice", "send", "reel", "--to", "bob", "--limit", "2MB", "--timeout", "270s", HTTPS_PROXY="http://ann:right@127.0.0.1:3128")
print(*done.stderr.splitlines()[-2:], f"logins were refused after {refused} s", sep="\n")
if done.returncode == 0: end(0 if refused or CONTROL else 2, f"the send ends {time.time() - outage:.0f} s after the outage began")
if done.returncode != 75 or max(accepted) > outage: end(2, "the send failed for another reason")
end(1, "the proxy has been well for three minutes, and baton has not tried it once")
