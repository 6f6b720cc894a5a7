# How many pieces the sender keeps in flight

## The problem

A piece is one HTTP request, so a flow idles for a round trip after each piece, and a lossy path holds
each flow to a trickle. Too few flows leave the link empty. I assumed that too many cost only memory.
That was wrong.

## The test

Five virtual machines. The client is 200 ms from four others that run 12 relays and 5 record nodes,
behind a cap of 200 Mbit/s, with 1,500-byte packets. Plain TCP with BBR got 185 Mbit/s with 8 flows and
199 with 48. The package is 500 MB of new random data, which needs 20 s at 200 Mbit/s. Each figure is
one run, so differences of a second or two mean nothing.

| Rule | Loss | Handoff | Sent | Flows |
|---|---|---|---|---|
| A. Start with 48; add one for each piece that takes under 1.3 times the first wave (commit 1233a49) | 0 | 47.3 s | 1.106x | 155 in a traced run of 300 MB |
| B. Start with 24; try 1.5 or 3 times as many, and keep them if the rate rises 12%; race the tail | 0 | 31.0 s | 1.178x | 108 to 162 |
| C. B, with no trial while the rate still rises, and at most doubling | 0 | 29.8 s | 1.125x | 72 |
| C | 2% | 31.2 s | 1.116x | 72 |
| C from 40 flows, CUBIC | 2% | 56.4 s | 1.138x | 278, the memory limit |

## What went wrong

**A had a tail of 20 s.** A trace showed the link full until the queue was empty, and then seven pieces
that crept on at about 30 kB/s. With 150 BBR flows in one bottleneck, a few collapse and stay collapsed.
I did not find out why; heavy loss and retransmission timeouts are my guess. Two of my own mistakes
made it worse. The first wave includes handshakes and slow start, so later pieces always looked quick
and the count only grew. And the time after which a piece is recalled came from a mean, which the
stragglers themselves pushed from 3 s to 11 s.

A had a second flaw, found by thought and not by a run: on a short link it shed flows whenever pieces
were slow. Slow relays look just the same, and call for more flows.

**B mistook slow start for a gain.** The rate was rising anyway during its first trial, so it tripled
the flows. Stragglers were then recalled and sent again, which wasted 7% of the upload.

## What was chosen

C, in `internal/mech/flows`. It needs no guess about the cause of a low rate. Lateness is judged against
the median of the last 31 pieces. Once nothing is queued, a late piece is raced on a second connection
and not cancelled, since the link is idle anyway.

## What C missed

- Under C with BBR the link is full for most of the run. About 4 s go before it fills (round trips,
  then slow start) and about 3 s after it (tail, roll call, certificate). A 20 s transfer at 200 ms
  can't reach a stretch of 1.15 that way: parity leaves room for only five round trips.
- With CUBIC at 2% loss a flow carries 0.48 Mbit/s, so 200 Mbit/s needs over 400 flows. The sender puts
  whole pieces, and 160 MiB of them was 278 flows and 135 Mbit/s. Ranged puts would lift that; relays
  would have to assemble pieces, and it is not built. This matters more than I thought: many Linux
  systems don't let an unprivileged program choose BBR.
- A 1 MB package took 19 round trips. Sending the offer beside the roster fetch, and opening
  connections ahead, brought it to 17. Three go to the first contact with the record nodes, three to
  the first contact with the relays, and about four to slow start.

## Racing has a budget

On two busy cores, a 100 MB send uploaded 1.133 times the package, past the limit of 1.12. A starved machine
makes many of the last pieces look late. Early races may now add a 150th of the upload, or two pieces. Twelve
sends on two shared cores then uploaded 1.106 to 1.117 times.

## A model in place of trials

With `batonlab far` I could run this link on one machine. It gave 32.7 s for C, where the real machines gave 31.2.
The machine was shared, and runs of one build differ by up to 3 s.

C's trials judged a rate over 0.8 s while a piece took 1.3 s, so they mostly judged noise. The link was 92% full in
mid-transfer, and took 5 s to get there. Now the pieces in flight are the best rate so far times 1.5 times the
best piece time, and the first wave is sized as if the package needed 20 s. Trials remain for what the model can't see, and none starts near the end.

| Rule | Handoff |
|---|---|
| C, with smaller pieces | 33.5 s |
| the model at 1.7 times, with trials to the end | 36.5 s: the link was full throughout, and the last pieces took 8 s |
| at 1.5 times, no late trial, and a connection that crawled is closed | 28.9, 31.7 and 32.5 s |

The slow tail was connections and not relays. The pool hands out the connection that finished last, which at the end is
a slow one, so the racing copy crawled too. My guess is that BBR takes the heavy loss for a policer, and holds its rate for 48 round trips.

**A wrong turn.** On a starved machine the flows ran away, so I cut them whenever pieces took three times their best. On 270 machines
the cause of slow pieces was a few slow relays. They took all the flows, the rule cut those to 11, and a link stood at 5% for 28 s.
I removed it. Now a relay gets no third piece while two are late, and late pieces don't count as flows while the link is idle.

## Pieces in parts, without BBR

CUBIC at 200 ms and 2% loss needs about 500 flows, and that many whole pieces don't fit in memory. Smaller pieces would
cost every user CPU, since the geometry is fixed before any round trip is known. So a sender without BBR puts a piece to a far
holder in up to 10 parts at once, and the relay joins them in one buffer.

| Link, CUBIC, 200 ms | Package | Handoff |
|---|---|---|
| 200 Mbit/s, 2% loss, before, on real machines | 500 MB | 56.4 s |
| the same in parts, 12 relays | 500 MB | 32.4 and 32.8 s |
| the same, 100 relays | 500 MB | 33.6 s |
| 200 Mbit/s, no loss | 500 MB | 30.0 s |
| 20 Mbit/s, no loss | 100 MB | 50.2 s, of which the bytes need 46 |

It costs the sender about half as much CPU again, and the first holder up to ten requests for one.

## A slow link with a deep queue

I had tried nothing under 20 Mbit/s. At 2 Mbit/s, 40 ms and 800 ms of queue, a send of 12 MB (55 s of bytes) never ended. The
first version took 98 s there, and sent 2.1 times the package. It was found by trying odd links after the run on 1,000 machines had begun.

The sender's own handshakes filled the queue, so the first calls took 530 ms. It took that for distance and started all 70 pieces, in three parts
each. Then every call timed out, and it gave up healthy relays and began again with others.

| Change | Handoff | Sent |
|---|---|---|
| the round trip comes from the first TCP connects; what calls take beyond it is a queue, and bounds the first wave; a call's time limit doubles with each failure; nobody is given up early while many are silent | 67.2 s | 1.33x |
| polls take at most a 50th of the link; a holder is not dismissed while a piece is on its way to it | 60.6 s | 1.19x |

Still poor: 3 MB at 0.5 Mbit/s with 2 s of queue took 115 s, and in a second run over 120 s, where the bytes need about 56. The first wave is still too large there.
And with 110 relays at 2 Mbit/s and 200 ms, late polls made spares that left 4.8 times the package on disk.

That change brought a latch. Parts were off while pieces took over 4 s, and one trial pushed a lossy CUBIC link past that. Whole pieces then took 10 to 19 s,
so parts never came back, and 2 GB took 234 s. My runs of 500 MB were too short to show it. Parts now depend on the best piece time, and that send took 108 to 120 s in five runs.
