#!/usr/bin/env python3
# Promise (docs/reference.md, Share links): with --link-expires, a link lapses unless it is used "within that time of the handoff, or of a later `add`".
# Alice's `add --to-link North --link-expires 20s` loses its connection before any record node hears of the link, and exits 75. Over 20 s later she runs it again.
# Right: the link that the second add prints works for 20 s. CONTROL=1: there is no first add.
from prelude import *
from datetime import datetime


up("--relays", "3", "--users", "alice,bob")


def play(calls):  # one delivery for each moment at which the line may fail
    id = send(f"film{calls}", "--to", "bob")
    add = ["add", id, "--to-link", "North", "--link-expires", "20s"]
    if not CONTROL and baton("alice", *add, "--timeout", "6s", must=False, env=bad_line(calls)[0]).returncode != 75:
        return None
    time.sleep(21)
    if len(baton("alice", "status", id).last["recipients"]) > 1:  # it got through
        return None
    began = time.time()
    link = baton("alice", *add).last["links"][0]
    lapses = datetime.fromisoformat(link["lapses"]).timestamp()
    got = baton(f"north{calls}", "receive", link["link"], "--out", f"in{calls}", must=False)
    print(f"turn {calls}: at {time.strftime('%T', time.gmtime())} add exits 0, with a link that lapses at {link.get('lapses')}; receive exits {got.returncode}", got.stderr.strip() * bool(got.returncode))
    # A starved receive can outlast a sound link, which is no result.
    got.early = lapses < began + 19 or "has lapsed" in got.stderr and time.time() < lapses
    return got


tried = [got for got in ThreadPoolExecutor(7).map(play, range(3, 10)) if got]
assert tried
if any(got.early for got in tried):
    end(1, "add exits 0 and prints a new link that lapses too soon")
assert not any(got.returncode for got in tried)
end(0, "every new link works")
