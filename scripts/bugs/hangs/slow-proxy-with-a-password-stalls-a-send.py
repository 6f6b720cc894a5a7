#!/usr/bin/env python3
# A slow proxy may cost time, but a send through it ends.
# No faults. A proxy needs a second for each new tunnel, and the network has 60 relays. Three users each send 10 MB.
# Right: all hand off within 80 s. CONTROL=1 gives the same proxy no password.
import atexit, os, select, shutil, socket, socketserver, subprocess, sys, tempfile, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
B, D, LOGIN = os.environ["BATON"], tempfile.mkdtemp(), "" if os.environ.get("CONTROL") else "ann:right@"
DELAY, LIMIT = float(os.environ.get("DELAY", 1)), os.environ.get("LIMIT", "80")
os.chdir(D)
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
def run(home, *args, **env):
    return subprocess.run(args, env={**ENV, "BATON_HOME": f"{D}/n/users/{home}", **env}, input="", capture_output=True, text=True)
def tidy(): run("a", B, "dev", "down", "--dir", "n"); shutil.rmtree(D, ignore_errors=True)
def end(code, text): print(text); sys.exit(code)
atexit.register(tidy)
sys.excepthook = lambda *e: (traceback.print_exception(*e), tidy(), os._exit(2))
class Proxy(socketserver.BaseRequestHandler):
    def handle(self):
        try:
            host, port = self.request.recv(4096).split()[1].decode().rsplit(":", 1)
            time.sleep(DELAY)
            with socket.create_connection((host, int(port))) as node:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while True:
                    for side in select.select([node, self.request], [], [])[0]:
                        if not (data := side.recv(1 << 16)): return
                        (node if side is self.request else self.request).sendall(data)
        except (OSError, IndexError): pass
class Server(socketserver.ThreadingTCPServer): daemon_threads, request_queue_size = True, 512
threading.Thread(target=Server(("127.0.0.1", 3128), Proxy).serve_forever, daemon=True).start()
if run("a", B, "dev", "up", "--dir", "n", "--relays", "60", "--users", "a,b,c,bob").returncode: end(2, "setup failed")
open("reel", "wb").write(os.urandom(10_000_000))
def send(user):
    began = time.time()
    done = run(user, "timeout", LIMIT, B, "send", "reel", "--to", "bob", HTTPS_PROXY=f"http://{LOGIN}127.0.0.1:3128")
    print(*[line[:200] for line in done.stderr.splitlines()[-5:]], f"{user} exits {done.returncode} after {time.time() - began:.0f} s", sep="\n", flush=True)
    return done.returncode
codes = list(ThreadPoolExecutor().map(send, "abc"))
if 124 in codes: end(1, f"{codes.count(124)} of 3 sends have not ended after {LIMIT} s, with every node up")
end(2 if any(codes) else 0, f"the sends exit {codes}")
