# Nearly full uplinks on real processes

The figures for [crowds](crowds.md) assume that real flows share a nearly full uplink as modelled ones do. In [the first real rush](rush-on-real-processes.md) the reachable uplinks were only 9% busy, so that was unchecked.

## At low rates, on one machine

`busy-small` has 40 relays with a sixtieth of the true links. Four recipients fetch 400 MB at 20 Mbit/s while six other deliveries are sent. The other load is real deliveries, and not plain TCP, because that needs nothing new in the rig and tests more.
The routers of the outbound-only relays choose random ports, so no punch works and the reachable half must serve everything.

| Seed 7501: median, worst | Modelled | Real |
|---|---|---|
| The crowd's four receives | 1.072, 1.083 | 1.077, 1.096 |
| Six receives of five minutes | 1.008, 1.011 | 1.012, 1.022 |
| Seven sends | 1.101, 1.142 | 1.117, 1.153 |

The real reachable uplinks were up to 99% busy.

**The two did not have the same queues.** The rig lets every link queue at least 72 kB (`leastQueueBytes`), to hold a few of its largest packets. The model's least is four packets, or 6 kB.
So they differ under 11.5 Mbit/s for a stated queue of 50 ms, under 5.8 for 100 ms, and under 2.3 for 250 ms. Here the slowest uplinks, of 1.7 Mbit/s, queued 346 ms on the rig and the stated 100 ms, or 21 kB, in the model.
A later build of the model ran this seed with each floor:

| Median, worst | 6 kB | 72 kB |
|---|---|---|
| The crowd's four receives | 1.061, 1.071 | 1.064, 1.091 |
| Six receives of five minutes | 1.009, 1.014 | 1.009, 1.011 |
| Seven sends | 1.087, 1.114 | 1.087, 1.101 |

The medians moved by at most 0.003, so on this one seed the floor does not explain the senders' gap. Both floors stay. A comparison of losses or delays on such slow links must allow for them.

## The question for many machines

**Does that also hold at true rates, with hundreds of users on each relay?** A relay of 1 Gbit/s with 200 users meets its limits on connections, memory and processor, which the model has only in part.
One machine can't try it: 1.2 Gbit/s took half of 32 cores, and this moves up to 17.

`busy` has 60 relays of 100 to 1,000 Mbit/s in three regions, half of them outbound-only. A package of 20 GB goes to four recipients at 1 Gbit/s, among 299 other live deliveries. At the peak, three relays and a record node are destroyed.
The goals are no broken promise, and a p99 stretch of 1.03 for transfers of five minutes or more.

This prediction, from `batonlab seeded busy --seed 7501`, was committed before the run. It says that senders miss the goal and recipients meet it.

| Median, p99 | Senders | Recipients |
|---|---|---|
| 20 s | 1.177, 1.509 | 1.055, 1.166 |
| 1 to 5 minutes | 1.075, 1.203 | 1.017, 1.033 |
| Over 5 minutes | 1.062, 1.096 | 1.008, 1.016 |
| The 20 GB | 1.620 | 1.021, 1.033, 1.019, 1.025 |

The reachable uplinks should be 74% busy in the rush.

## The first run collapsed

It had 36 machines with 164 cores. **285 of the 300 sends never ended**, while the reachable uplinks were at most 30% busy. Senders logged 613,000 times that a relay had fallen out, mostly because it had closed a connection.

The relays had run out of connections, and the model had no limit on those. In so small a network every sender keeps one to every relay, and those to outbound-only relays take a place on a middle relay too. The steps were:

1. A relay with over 320 idle connections closed the oldest. Those included splices, and the connections on which senders wait for news of their lots.
2. A sender dialled again at once, which pushed out another sender. After two closings it took the holder for down.
3. It began after five seconds, on 13 outbound-only relays. They had joined first, and had drawn their middle relays among the first few reachable ones.
4. At about 165 transfers, handshakes began to fail too. Holders could no longer copy from each other, and senders moved lots until every relay had its share. Since no send ended, the load only grew.

The rig made it come sooner: a machine's hosts share an address, and the last quarter of a relay's 1,024 connections is closed to an address that has 16.

### The mends

To repeat it on one machine, trial builds had lower limits. Each row below is one run on a busy machine, with 60 relays and sends of a minute at 1 or 2 Mbit/s.

| Senders; limit; idle ones allowed | Build | Median stretch | Holders taken for down after a closing |
|---|---|---|---|
| 30; 1,024; 320 | before | 1.14 | 0 |
| 30; 128; 40 | before | 1.32 | 6,400 |
| 30; 128; 40 | the relays' two mends | 1.31 | 6,200 |
| 30; 220; 40 | the relays' two mends | 1.15 | 105 |
| 80; 200; 64 | the release b613c1b | 79 of 80 had not ended after 200 s | 20,600 |
| 80; 200; 64 | the relays' two mends | none had ended | 25,600 |
| 80; 200; 64 | **those, and senders that back off** | 2.11, and all ended | 1,700 |

- **Relays keep the connections on which callers wait for news.** Closing one frees nothing, since it is replaced at once. At the limit a spare one goes first, but only among equally heavy addresses and keys. Otherwise one caller's splices could push out everybody's idle connections.
- **Middle relays are drawn again when the roster has doubled.** Leaving a middle relay that the roster shows as crowded would let colluders drive relays away from honest ones.
- **A sender halves its connections** when over an eighth of its holders, and over eight, have each hung up twice within 30 s. The holders then take turns, as they do behind [a small router](bugs/few-connections.md). One closing does not count, since a restart or a short outage causes that.

I had expected the first two to be enough. They put the trouble off, but at the limit only callers that ask for less can end it. Their gains were not measured apart.
A higher limit was not tried, since relays are already over their memory there.

The model can now limit a node's callers, and `TestSendsEndAmongRelaysThatAreShortOfConnections` uses that. Without the senders' rule, 18 and 19 of its 20 sends hang on two seeds. The workloads did not yet set the limit, because the model did not count splices against it.

## The second run

It had the same workload, seed and number of machines, and the same program but for these mends. So the prediction stood. [Performance](figures-up-to-f6dab36.md#300-senders-on-60-relays) has the figures.

All 300 sends ended. In the first three minutes, closings made holders fall out about 600 times a minute, against 5,400 to 8,100. From the peak on the relays were at their limit again, and long sends took twice their need.
The send of 20 GB had put 96% after about four minutes, and needed six more for the rest.

**So the question is still open.** The crowd came late, when the uplinks were half busy. Its receives took 1.017 to 1.056, where 1.019 to 1.033 were predicted for the peak.
More machines would not lift the relays' limit, so there was no third run. A run with a third of the senders would answer the question about uplinks alone.
With 30 senders on one machine, about two thirds of a relay's inbound sockets came from other relays. [A later entry](relay-connections.md) follows that up.

## A slow status

In a rush among 400 relays, `status` took 45 s for a delivery with 294 holders. One of its sample had just vanished, so it asked them all.
The window of calls timed a holder's audit and its fetch together. From far away their round trips looked like a full link, so the window stayed at eight.

| `custody` of 80 holders, in fake time | 250 ms | 400 ms | 600 ms | 250 ms and 2 Mbit/s |
|---|---|---|---|---|
| Before | 7.1 s | 26.0 s | 38.8 s | 15.7 s |
| Each call waits for a place of its own | 4.9 s | 7.7 s | 11.5 s | 11.8 s |
| **One place, and each call is timed by itself** | 7.1 s | 11.3 s | 16.9 s | 11.6 s |

The quicker design lost. Its fetches queue behind all audits, so a search of a large roster would end before any holder that it found had been counted.
On real processes that `status` then took 21 s and 15 s, on a busy machine. That was still over the promise of 15 s.

The cause was that nothing bounded the asking of all holders, since a query's deadline leaves out the time that its bytes take. With 5% of the holders gone, 46% of all samples meet one.
Now that closer look ends 8 s after the census began. The verdict already says how many holders were sampled, so it stays true. The keepers speak for the rest, unless half of the sample has contradicted them.

These are the calls that looked closer, of four on each link, in fake time. The delivery had 300 holders, of which 20 had just been cut off.

| `status` | 250 ms | 400 ms | 250 ms and 2 Mbit/s |
|---|---|---|---|
| Before | 11.3 to 12.6 s | 14.2 s | 16.3 to 16.4 s, once `unknown` |
| With the bound | 9.5 s | 10.4 to 12.1 s | 9.7 to 11.0 s |
| Holders that had answered by then | 276 to 280 | 59 to 266 | 52 to 113 |

The other verdicts were all `short`. Not looking closer at all after one silent holder would be quicker, but a relay whose disk is missing is silent too, and most deliveries have few enough holders to ask.
