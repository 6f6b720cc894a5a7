#!/usr/bin/env python3
# Promises U15 and ML3: a hook hears only what is so. Alice sends 3 MB, and has the event mailed.
# Right: the mail's line "Size" says 3.0 MB. Plain use has no trigger, so CONTROL=1 reads the size in the mail's first line instead.
import email, email.policy
from prelude import *
def send(name, *flags):
    open(name, "w").write(name)
    return json.loads(must("alice", "send", name, "--to", "bob", "--json", *flags).splitlines()[-1])["delivery"]
up("--relays", "4")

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
