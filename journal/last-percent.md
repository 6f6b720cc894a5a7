# The last percent, and users beside a crowd

## The problem

On 498 machines, half of a sender's lost time came after its 99th percent: 3.6 s in the median, and 38 s at worst. Recipients beside a crowd took up to 2.45 times their need, and reported sound holders.
In [the main job with half the bandwidth](where-the-time-goes.md), recipients had a median stretch of 1.40, and each dialled 12,700 times.

Three causes are mended below. **The goals for the last percent and for users beside a crowd are still missed**, and the worst real figures were not reproduced.

## Reproducing it

The workload `crush` has the make-up of that run: half of the relays are outbound-only, a twentieth fail each minute, and a crowd fills the reachable uplinks to 84%. `crush-small` has about a sixth of its rates.

| | 498 machines | `crush`, modelled, seeds 1 to 4 |
|---|---|---|
| Seconds after the 99th percent: median, worst | 3.6, 38 | 3.5, 15 |
| Senders' stretch: median | 1.16; 1.25 over 12 Mbit/s | 1.28 |
| Recipients' stretch: median, worst | 1.07, 2.45 | 1.04, 1.38 |
| Recipients' extra bytes, worst | 34% | 4% |
| Stored, over what is due | 1.25 | 1.08 |

So the model has the usual case, and lacks the worst. These were the guesses at what it lacks. Each is `crush-small` on two to four seeds.

| Added to the model | Last percent, worst | Recipients, worst | Copies that a send moves | Stored |
|---|---|---|---|---|
| Nothing | 16 s | 1.20 | 1.3 | 1.06 |
| Three liars | 15 s | 1.26 | 1.1 | 1.09 |
| A third of the relays wait for a core, 0.7 s at a time (now `crush-starved`) | 18 s | 1.31 | 1.8 | 1.07 |
| A third stop for up to a second, half of the time, and meanwhile lose what they pass on as middle relays | 28 s | 1.49 | 14.8 | 1.19 |

Only the last row looks like the real run, in which a send dropped 14 holders. There the tunnels shared the machines' one core, so full machines may have lost packets. That is a guess.
Waits of 20 to 40 ms on every node added at most 0.01 to the stretch of transfers of 80 to 110 s. So they don't explain the 1.058 of `long` on real machines.

A one-minute copy ran on real processes, three times, on a quiet machine whose 32 cores were under half busy. It had 60 relays, whose reachable uplinks were 85% busy.
Recipients took 1.03 to 1.29 and fetched 1 to 2% too much, and nobody was reported. Sends of 20 s took 1.33 to 1.92, and their links were idle for the last 3 to 10 s. With room on the cores, the real worst cases did not come.

## Where the seconds go

| `crush-small`, seeds 1 to 4: mean seconds after 99% | Sends | The last puts | Until all copies are signed | Roll call | Certificate |
|---|---|---|---|---|---|
| No holder fails near the end | 46 | 0.8 | 2.4 | 0.1 | 0.6 |
| One does | 22 | 1.1 | 5.7 | 0.2 | 0.5 |

The reachable uplinks carried 2,540 MB. Recipients kept 1,170, other holders got 870 for 465 sent, and 390 were headers, acks and packets that were sent again.

## A download churned its connections

This was the largest gain. `receive-many-holders` is one recipient of the main job, among relays that have only its share of their uplinks.

A flow to a holder with fewer than three could close any idle flow. Among 370 holders and 496 connections, nearly every holder has fewer than three. So each new flow closed another holder's, and that holder soon took it back.
The rule that should even them out never ran anyway: it compared the flows with the limit, and left out the punches under way.

| Seeds 2 to 4 | Stretch | Dials and punches in a minute |
|---|---|---|
| Before | 1.250, 1.209, 1.195 | about 5,000 |
| Punches count toward the limit | 1.124, 1.141, 1.115 | about 7,000 |
| **That, and only a holder's first flow may close any idle one** | 1.020, 1.020, 1.014 | about 1,500 |

On seed 1, with a little more uplink, the second rule alone gained nothing (1.090 for 1.069). Nor did sparing each holder's last flow, on top of both (1.006 for 1.005).

## A holder fails in the last seconds

The sender needed 4 to 12 s to call it down. It then picked the new holder like any other, so that was often outbound-only and had one busy source.

| `send-tail-short`, seeds 1 to 24 | Last percent: mean, p90, worst | Worst stretch |
|---|---|---|
| Before | 2.4, 4.3, 6.0 s | 1.317 |
| The new holder is picked as a spare, so it is fast and reachable | 2.3, 4.0, 4.6 s | 1.289 |
| **That, and one missed ping earns spares, with the lag below** | 2.0, 3.2, 3.8 s | 1.249 |

No more copies were moved there. Among full uplinks the gain is within the noise: on seeds 11 to 18 of `crush-small` the mean went from 4.0 to 3.9 s, p90 from 7.0 to 6.2, and the worst from 11 to 23. A send moved 2.5 copies and not 1.5, and 1.074 times the due bytes were stored, for 1.072.

Timeouts now also follow the **lag** of recent pongs, from that peer or from all. Among starved relays, senders called a sound one down 12 times and not 30. Their stretch did not gain.

## A stall is not always the holder's fault

One stalled request and two minutes with no bytes [made a report](reporting-holders.md). But a flow also stalls when a full line keeps losing its packets. A change of timing exposed that in TestAnOutageOfAllHoldersAccusesNone, which had passed by luck.

The scheduler now pings a flow that is about to stall. A stall counts if the pong comes, since the connection then works. Otherwise it takes three stalls, so a liar gains only time by ignoring those pings.
Of 60 variants of that test, 11 reported a sound holder before, and none do now. Whether this caused the reports on real machines is not known, since a report does not say why it was made.

## What lost

Cells are means on `crush-small`. Differences under 0.02 for senders and 0.01 for recipients are noise.

| Tried | Seeds | Senders | Recipients | |
|---|---|---|---|---|
| None of these | 1 to 4 | 1.400 | 1.040 | |
| Twelve more flows for each send | | 1.386 | 1.043 | |
| A full relay gives other holders eight times a recipient's share | | 1.386 | 1.047 | Below its declared rate, a relay does not share by weights at all |
| A full relay never takes a sender's credit away | | 1.390 | 1.042 | |
| A relay serves at most 80% of its line, so that its small frames are not lost | | 1.398 | 1.063 | |
| The rules that were kept | 11 to 18 | 1.354 | 1.056 | |
| An idle sender feeds late holders after 0.7 s | | 1.351 | 1.058 | The last percent took 3.7 s for 3.9, which may be chance |
| Scouts, and more flows while the rate is under its peak | | 1.359 | 1.068 | Recipients fetched 2.1% too much, for 1.6% |

The scouts came from a true fault. When both gauges' peers have full uplinks, every pong shows a queue. The flows fall to their floor, the rate falls with them, and the floor follows the rate. One sender kept seven flows on a link that was half idle.
Pinging other peers ends that, but the bytes have to come from the same full uplinks. On real processes, together with the rules for the last seconds, sends took 1.51 for 1.55 and the crowd 1.10 for 1.09, while the uplinks were 91% busy for 85%.
The code is in the commit "Try scouts for gauges that busy peers blind".

## Fresh seeds

All are modelled, from seed 9701 on. "Before" is the commit "Add a workload of short transfers beside a crowd".

| | Before | After |
|---|---|---|
| `receive-many-holders`, three seeds | | 1.006, 1.005, 1.011 |
| `send-tail-short`, 12 seeds: the last percent's median, p90 and worst | | 2.6, 3.6, 7.0 s |
| `crush`, two seeds: the same | | 2.8, 5.3, 10.7 s |
| Its worst recipient; the most extra bytes | | 1.29; 2.2% |
| `long-short`, one seed: the worst send and receive of five minutes | 1.046, 1.009 | 1.034, 1.008 |
| `rush --relays 200 --recipients 5 --size 1TB --for 15s --lead 5s --busy 0.6 --punch 0.7`, one seed: the worst | 1.002 | 1.002 |
| `receive-small-router`, three seeds: the worst | 1.007 | 1.007 |

The goal of `send-slowed-holders` on suspected holders depends on the draw. A build between two of these changes missed it on seed 6. On seeds 101 to 130, the engine before missed it once, and the final one never.

## A second look

A model that wrote none of this tested it, on seeds from 31001 on.

**The spares stay.** The same build ran with and without the rule that one missed ping earns them. The extra copies and the worst case of 23 s did not come again.

| Modelled | Without | With |
|---|---|---|
| `send-tail-short`, 16 seeds: the last percent's median, p90 and worst | 2.7, 5.8, 6.4 s | 2.8, 4.1, 4.5 s |
| Its stretch: p90, worst | 1.374, 1.397 | 1.255, 1.304 |
| `crush-small`, six seeds and 102 sends: the last percent | 4.6, 12.7, 16.8 s | 4.7, 10.1, 15.7 s |
| Its sends of 20 s: median and p90 of the stretch | 1.564, 1.954 | 1.549, 1.902 |
| Copies that a send moves, in the two | 1.8, 1.7 | 1.8, 1.7 |

**The rule against churn slowed lossy lines.** It also overrode the older rule that a line which needs every flow may close any idle one. No scenario had both loss and many holders; `receive-lossy-many` now has.

| Stretch of the receive | Before the rule | With it | With lossy lines exempt |
|---|---|---|---|
| `receive-lossy-many`, two seeds | 1.716, 1.708 | 1.900, 1.860 | 1.716, 1.708 |
| The same under BBR | 1.080, 1.087 | 1.080, 1.087 | not run |
| `receive-many-holders`, three seeds | not run | 1.022, 1.004, 1.007 | 1.022, 1.004, 1.007 |

**On real processes,** on a busy machine:

- One of ten relays was frozen 5 to 8.2 s into a send that needs 8 s. Six such sends took 9.6 to 11.8 s, and two with no fault 9.1 and 9.7 s. Each was received whole while that relay was still frozen, and nobody was reported.
- One of four relays took requests and never sent. At a time scale of 4 it was reported after 35 s, and no other was. The receive took 122 s, and needs 120.

The changed tests are at least as strict: one tries more timings, and the others only gain a goal or a case.

## What stands in the way

At this load, each rule that only moves bandwidth between users gained for some what it cost others. The reachable uplinks are 82% busy where the work needs 61%, and two things make most of the difference:

- They pass each piece on 1.7 times, where about 1.3 would do. A send's last two rows never wait for an outbound-only holder, and a small package has only three or four.
- About a tenth of what they carry is sent again, probably because recipients' own links drop it. [Shorter windows](double-load.md) halved that, and slowed the slowest recipients.

`long`, `long-double`, the full `rush`, `slow-holders` and `roomy-overload` were not run again with these changes. The change to connections has not run on real processes with enough holders to apply.
