#!/usr/bin/env python3
# Promise ML5 (docs/scripting.md, Mail): "the mail is sent once you have fixed the cause", and "A changed password is tried at once".
# The server refuses a running watch's password. The user puts the right one into the password file, and another event comes.
# Right: that event is mailed, as it is if the watch is restarted (CONTROL=1), which the manual does not ask for.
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
            logins.append(base64.b64decode(line.split()[2]).split(b"\0")[2].decode())
            say("235 ok" if logins[-1] == "new" else "535 5.7.8 wrong password")
        elif line == "DATA":
            say("354 go on"); mails.append(b"".join(iter(lambda: lines.readline() or b".\r\n", b".\r\n"))); say("250 queued")
        elif line == "QUIT": return say("221 bye")
        else: say("250 ok")
url = f"smtp://desk@127.0.0.1:{serve(session)}"
def watch(): return start("alice", "watch", "--sent", "--every", "1s", "--mail", "desk@example.org", "--smtp", url, "--smtp-password-file", "password")
open("password", "w").write("old"); first = watch(); send("reel1")
if not within(30, lambda: "535" in open("log").read()): end(2, "no refusal")
open("password", "w").write("new")
if CONTROL: first.terminate(); first.wait(); watch()
send("reel2"); within(20, lambda: len(mails) >= 2)
print(open("log").read())
end(0 if mails else 1, f"{len(mails)} mails after the password was corrected; logins: {logins}")
