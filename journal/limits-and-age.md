# Limits, slow links and age

A send of 1 kB to 1,000 recipients never ended at 2 Mbit/s. Its namings are 6 MB to the five nodes together, and the round had a fixed 12 s.
Each rerun signed them anew, and the third used up the delivery's budget. `revoke` and `cancel` failed in the same way, on five copies of the record.

## Deadlines that follow bytes

| Option | Outcome |
|---|---|
| Give each round its size | One round had that. A reader does not know the size, and the next call would forget it again. |
| End only after 12 s with no byte | A liar that trickles, beside a node that is down for a moment, holds the caller for ever. |
| Count the bytes of the client's whole link | A record node's link is never idle, so nothing would time out. |
| Bytes refill a round's patience at 16 KiB/s, up to 12 s | Chosen. A request also gets its time at 64 KiB/s, since a kernel or a proxy can swallow it whole. |

A query's 11 s and `--timeout` had the same fault. Taking bytes for progress would keep a command alive that fetches three views again and again with no quorum.
So the time that bytes take, and the time to check their signatures, is only left out. My first rule let each read excuse the time since the last one. But 80 calls on one link
complete their TLS records at about the same moment, so most of the time stayed uncovered, and `sent` judged 27 of 1,024 deliveries. A read now covers time back to its call's start.

Each change alone, for a delivery to 1,000 links at 2 Mbit/s, in one run each on a busy machine:

| Build | `status` | `revoke` | `cancel` |
|---|---|---|---|
| 2609d00 | ends | never | never |
| Deadlines follow bytes | 15 s | over 60 s | not run |
| Every read takes a share from each node, and a command keeps what it was shown | 9 s | 11 s | 8 s |

The last row has two changes. By bytes, in the client's own test with a node down, a first read fell from 4.0 times the record to under 2.2 by the shares, and a second from 4.0 to under 0.2 by the keeping.
The wait for the last shares first began after any four replies, a failure among them, so a share that was a moment late was fetched from all: 2.4 times in one run on an idle machine.
Wrapping a key can't be made repeatable with the standard library, so a rerun reads its namings from the home.

## The search

`internal/e2e/limits` plays each story small before and after the network has grown old, and then at a quarter of its limit, at the limit, and at the limit behind a slow proxy.
One play judges another, so no story has a figure to tune.

Age was the hard part. Ten years are 8.8 million joins and over 100 GB for five stores, and a short past is too quick to time. So it does not use time: the kernel says
which pages of its mapped store a node has touched. A change of epoch touched 3.9 MB after 1,500 joins and 0.5 MB after none; since that was mended, 0.6 MB.
The past is made through the nodes' own calls, so the same test runs against any release. Writing the stores directly would be several times as quick, and tie it to one build.

With 2609d00 the slice finds that change of epoch, the send that never ends, a `proof` that gives up, and a `sent` with no verdict. With the fixes above in, it went on to find:

| Finding | Cause |
|---|---|
| `add` moved twice its bytes | The patience with the nearest node came from the last round's time, and that round had needed no call. |
| `status --node` exited 75 at 1,000 recipients | Three checks of every signature, at 1 to 3 s each. Now each is checked once, and that time is left out. |
| `sent` and `inbox` gave up on nearly all verdicts | All deliveries shared 9 s; then the uncovered time above. |
| `sent` fetched a large record five times, 15 MB | Batches had no shares. It is now 6 MB. |

The largest run so far had 87,600 joins, 10,000 deliveries and 40 epochs, which is a tenth of a year's joins. No cost followed the age, every command ended, and none grew faster than its size.
It ran at a load of over 100, and three commands missed the rule on time: a `receive` of 93 kB took 14 s, a `widen` 26 s for 8 s of bytes, and a `receive` of two million files 242 s where 240 were allowed.
Timed plays now get cores of their own.

## Left as it is

- A request names at most 4,096 entries that the reader has. So `status` of 1,000 signed recipients moves 8.4 MB for a record of 3.
- `sent` and `inbox` cost 73 kB for each live delivery, or five minutes for 1,024 at 2 Mbit/s. Half is five copies of a small record, and the rest reads it again and asks its keepers.
- The stories' packages are small and lie on four relays. Lookups and roll calls of terabytes among hundreds of relays still have fixed timeouts, and no story reaches them.
