# Repair gives way

## The problem

Home links have deep queues. Seven relays on 20 Mbit/s with a queue of 1 s lost two of their number, and the repair added 106 ms to a ping at the median and
581 ms at p99 with BBR, and 143 and 822 ms with CUBIC. The goal was 50 ms.

## Seeing the queue

| Option | Against |
|---|---|
| The kernel's round trips of the busy sockets | Linux only, smoothed, and no direction. A home link is ten times faster one way. |
| Pings to the record nodes | 2,000 relays that all repair would send them 20,000 a second. |
| **The time, from three other relays** | 30 small calls a second while it repairs |

The peer's clock splits a delay into the way out and the way back, whatever its offset. The least of three peers' delays leaves out their own queues.

## What to slow down

| Design, on 100 MB | Handoff | Ping: median, p95, p99 |
|---|---|---|
| Nothing (150 MB) | 1.31 times the link's time | 80, 547, 911 |
| 1. Throttle every socket's reads and writes (150 MB) | 2.42 | 2, 94, 344 |
| 2. The machine paces its mends' wants and turns, in steps of 5 ms | 1.45 | 3, 93, 310 |
| 2, never over 80% of the declared uplink, and with witnesses from the start | 1.40 | 1, 14, 29 |

The first needed no change to the engine, and halved a sender's speed. Sockets hold enough to fill the link whatever the program reads, so a queue
outlived each cut, and the next cut followed: the trace showed 1.2 of 2.4 MB/s, and at times 0.26. It was not committed.
Asking for less is the only lever that works on the way in.

With no ceiling the second kept climbing past the link, since what is asked for can wait at a busy source and then come at once.

I blamed the last spikes, at the start of each repair, on TCP's slow start, and built a ramp. It changed nothing (p99 404 ms). The trace had no line for those
seconds: the relay had looked for witnesses before it had a roster, and then slept for a minute. With that mended, p99 was 26 ms with the ramp and 29 without, so it went.

## What it costs, and what is left

Repair of 200 MB took 25.5, 31.3 and 32.5 s, against 26.1 and 26.3. Single pings still meet up to 75 ms with BBR and 216 ms with CUBIC, when several flows
let go of their backlog together. A relay that declares three times its true uplink has a median of 4 ms but a p95 of 207 in a repair of 30 s:
each start overshoots until the probes have seen it. A competing flow is tested only on a model of the link.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

**Giving way.** While it repairs, a relay asks three others the time, ten times a second. A delay of over 15 ms that all the answers share is a queue on its own link,
and it slows its repair in that direction. Repair keeps a 16th of the declared uplink, and a third of what the relay moves.
Deliveries don't give way: `--upload-limit` bounds them.

| Added to a ping, in ms | Median | p99 | Most | Before: median, p99 |
|---|---|---|---|---|
| BBR, two runs | 3, 4 | 29, 28 | 75, 59 | 106, 581 |
| CUBIC | 3 | 52 | 216 | 143, 822 |

The command is `batonlab far --sites --relays 7 --uplink 20Mbit --link 50Mbit --queue 1s --size 200MB --kill 2 --send-only`.
