#!/usr/bin/env python3
# Promise ML5: a mail is retried while the server is down. The server dies once, two bytes into its "235 ok" to a right password.
# Right: the mail is sent, as it is if the server dies before the first byte (CONTROL=1).
from prelude import *
def send(name, *flags):
    open(name, "w").write(name)
    return json.loads(must("alice", "send", name, "--to", "bob", "--json", *flags).splitlines()[-1])["delivery"]
up("--relays", "4")

mails, logins = [], []
def session(conn):
    lines, say = conn.makefile("rb"), lambda text: conn.sendall(text.encode() + b"\r\n")
    say("220 mock ESMTP")
    while line := lines.readline().decode().strip():
        if line.startswith("EHLO"): say("250-mock\r\n250 AUTH PLAIN")
        elif line.startswith("AUTH"):
            logins.append(line)
            if len(logins) == 1: return conn.sendall(b"" if CONTROL else b"23")
            say("235 ok")
        elif line == "DATA":
            say("354 go on"); mails.append(b"".join(iter(lambda: lines.readline() or b".\r\n", b".\r\n"))); say("250 queued")
        elif line == "QUIT": return say("221 bye")
        else: say("250 ok")
url = f"smtp://desk@127.0.0.1:{serve(session)}"
open("password", "w").write("right"); send("reel")
for _ in range(2):
    done = run("alice", "watch", "--sent", "--once", "--timeout", "20s", "--mail", "desk@example.org", "--smtp", url, "--smtp-password-file", "password")
    print(done.stderr)
end(0 if mails else 1, f"{len(mails)} mails after two runs; the second exits with {done.returncode}")
