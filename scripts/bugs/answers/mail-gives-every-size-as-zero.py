#!/usr/bin/env python3
# Promises U15 and ML3: a hook hears only what is so. Alice sends 3 MB, and has the event mailed.
# Right: the mail's line "Size" says 3.0 MB. Plain use has no trigger, so CONTROL=1 reads the size in the mail's first line instead.
import atexit, base64, json, os, shutil, socket, ssl, subprocess, sys, tempfile, threading, time, traceback
B, D, CONTROL = os.environ["BATON"], tempfile.mkdtemp(), os.environ.get("CONTROL")
os.chdir(D)
ENV, started = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}, []
def env(home): return {**ENV, "BATON_HOME": f"{D}/n/users/{home}"}
def run(home, *args): return subprocess.run([B, *args], env=env(home), input="", capture_output=True, text=True)
def start(home, *args):
    started.append(subprocess.Popen([B, *args], env=env(home), stdin=subprocess.DEVNULL, stdout=open("log", "a"), stderr=subprocess.STDOUT))
    return started[-1]
def tidy():
    for process in started: process.kill()
    run("alice", "dev", "down", "--dir", "n"); shutil.rmtree(D, ignore_errors=True)
def end(code, text): print(text); sys.exit(code)
atexit.register(tidy)
sys.excepthook = lambda *e: (traceback.print_exception(*e), tidy(), os._exit(2))
def must(*args):
    done = run(*args)
    return done.stdout if done.returncode == 0 else end(2, "setup failed: " + done.stderr)
def within(seconds, test):
    limit = time.time() + seconds
    while not test() and time.time() < limit: time.sleep(0.1)
    return test()
def send(name, *flags):
    open(name, "w").write(name)
    return json.loads(must("alice", "send", name, "--to", "bob", "--json", *flags).splitlines()[-1])["delivery"]
def serve(session):
    server = socket.create_server(("127.0.0.1", 0))
    def one(conn):
        with conn:
            try: session(conn)
            except OSError: pass
    def loop():
        while True: threading.Thread(target=one, args=[server.accept()[0]], daemon=True).start()
    threading.Thread(target=loop, daemon=True).start()
    return server.getsockname()[1]
must("alice", "dev", "up", "--dir", "n", "--relays", "4")

import email, email.policy
mails = []
def session(conn):
    lines, say = conn.makefile("rb"), lambda text: conn.sendall(text.encode() + b"\r\n")
    say("220 mock ESMTP")
    while line := lines.readline().decode().strip():
        if line == "DATA":
            say("354 go on")
            mails.append(email.message_from_bytes(b"".join(iter(lambda: lines.readline() or b".\r\n", b".\r\n")), policy=email.policy.default))
        say("221 bye" if line == "QUIT" else "250 ok")
MAIL = ["--mail", "desk@example.org", "--smtp", f"smtp://127.0.0.1:{serve(session)}"]
open("reel", "wb").write(os.urandom(3000000)); must("alice", "send", "reel", "--to", "bob")
must("alice", "watch", "--sent", "--once", "--timeout", "20s", *MAIL)
lines = mails[0].get_content().splitlines(); print(*lines, sep="\n")
size = lines[0] if CONTROL else next(line for line in lines if line.startswith("Size:"))
end(0 if "3.0 MB" in size else 1, f"the mail about 3.0 MB says {size!r}")
