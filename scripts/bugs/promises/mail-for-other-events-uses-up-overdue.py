#!/usr/bin/env python3
"""Promises (U14, U29, ML3): a run without some hook does not use up that hook's events; each of --mail-events becomes a mail.
Two cron jobs run `watch --sent --once` for one address: an hourly one mails `delivered`, and a daily one `overdue`.
Expected: the daily one mails `overdue`. With CONTROL=1 the hourly one has another address."""
from prelude import *
subjects = []
def smtp(c):
    f = c.makefile("rb"); c.sendall(b"220 mock\r\n")
    for line in f:
        if line.startswith(b"DATA"):
            c.sendall(b"354 go\r\n")
            subjects.extend(l.decode().strip() for l in iter(f.readline, b".\r\n") if l.startswith(b"Subject"))
        c.sendall(b"221 bye\r\n" if line.startswith(b"QUIT") else b"250 ok\r\n")
port = serve(smtp)
up("--relays", "3")
def job(to, events):
    return baton("alice", "watch", "--sent", "--once", "--overdue", "2s", "--mail", to, "--mail-events", events, "--smtp", f"smtp://127.0.0.1:{port}")
hourly, daily = ("other@example.org" if CONTROL else "desk@example.org", "delivered"), ("desk@example.org", "overdue")
job(*hourly); job(*daily)
send("reel", "--to", "bob")
assert within(60, lambda: any(e["event"] == "overdue" for e in job(*hourly).lines))
job(*daily); job(*daily)
print(subjects)
end(0, "right") if any("overdue" in s for s in subjects) else end(1, "every run exits 0, and the mail for `overdue` is never sent")
