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

## What is still missed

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
