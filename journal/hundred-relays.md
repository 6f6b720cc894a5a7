# Fault runs on 104 relays, and busy upgrades

A model that wrote none of the code made these runs at commit bbcc2d7f, with the unchanged programs on one machine of 32 cores. Other work kept its load average at 150 to 560, so no time here means much.

## Its own driver and checker

Timers ran ten times as fast, and packages had up to 6 MB. Record nodes, relays and the gateway were killed, paused and cut off, and relays drained and rested. An upgrade began at commit 9f0f77b and followed the changelog, with some relays and users that never upgraded.

| Run | Relays (outbound-only) | Commands (by 9f0f77b) | Deliveries (corrections) | Faults of nodes |
|---|---|---|---|---|
| A | 104 (52) | 1,554 | 50 (14) | 98, and 1,193 very short pauses |
| B | 104 (52) | 678 | 16 (1) | 482, with 4 blackouts |
| C | 104 (52) | 1,008 | 33 (12) | 118 |
| Upgrade 1 | 16 (8) | 853 (461) | 28 (11) | 79 |
| Upgrade 2 | 104 (52) | 1,199 (679) | 43 (17) | 135 |
| Upgrade 3 | 14 (6) | 1,502 (889) | 55 (17) | 60 |

They showed no lost data, wrong byte, older record or leak. Two rules were relaxed for the old program alone, to what it had promised. The runs did show:

- a correction that exited 2 after its handoff, and a send that was listed as empty;
- queries of over 17 s, mostly a deputy's `sent`;
- six sends that were stopped at the driver's limit of 150 s while faults went on, and two that ended only 65 s after the last fault.

Restricted deliveries, power cuts, wrong clocks, liars and changes of epoch were not run at this size.

## The lab's run for many machines failed

`batonlab load --seed 15501 --for 280s --deliveries 360 --largest 200MB` was made for [26 machines](fault-testing.md). Here it ran with the same seed and limits on 104 relays, half of them outbound-only, and got about 15 cores.

Only 179 of 360 deliveries were handed off. `batonlab check` reported 1,004 `hang`, 8 `lost` and 5 `grudge`, and no other rule. Each `lost` was a receive that the lab stopped at its deadline, of a delivery that someone else had received. One of them ended `safe`, and the other seven got no last verdict.

The load hardly recovered once the faults had ended. A second try, with priority for the record nodes, had 124,000 sockets and 27 handoffs after 400 s, and was stopped.

## The cause

That run's driver was not kept, so another model wrote `scripts/hundred-relays`. It has the same load, seed and limits, and real timers. Its 15 users and its faults are rebuilt from the account of the 26 machines, with kills in place of power cuts, and no old disk. Each run had 16 cores, which other work also used.

| Build | Deliveries | Load average at the start | Result |
|---|---|---|---|
| cc0d72c1 | 360 | 19 | Jammed after all relays restarted at 65 s, with up to 150,000 sockets. Stopped at about 340 s, with 181 handoffs |
| 9f0f77b | 360 | 270, falling | The same: 94 commands under way at 86 s, and 272 at 157 s. Stopped for lack of disk |
| cc0d72c1 with counters | 360 | 61 | It got only about 11 cores, and jammed from 45 s on, when only two nodes had been restarted. Stopped at 150 s |
| The same | 120 | 394, falling | All handed off, with no `lost` and no `grudge`. It caught up after the faults each time. Nine `inbox` and one `custody` broke `hang`, at 16 to 22 s |

**The load needs more processor time than the machine has.** At 45 s, before any large fault, it takes 12 cores and is growing. A package of full width goes to all 104 relays here, and went to 16 on the 26 machines, and each holder costs handshakes and announcements. Once an outage leaves a backlog, nothing is spare to work it off. No run with 360 deliveries had more cores, so it is not shown that one would pass.

The jam then feeds itself. These are counts a second, over all relays, from the third run. Handshakes took 30% of the relays' time in a profile of the first.

| | At 30 s | At 120 s |
|---|---|---|
| Handshakes that ended well | 1,200 | 2,160 |
| Handshakes that failed | 1 | 2,490 |
| Of those, closed by the relay, mostly because all callers share one address | 0 | 1,480 |
| Keepers' calls for custody | 140 | 1,800 |
| Calls for a later epoch | 0 | 750 |

That is 45 handshakes a second for each relay, which is little for a computer of its own. In the first run the five record nodes got 0.4 cores together, and had not caught up a minute after their last restart.
The slow queries of the last run all came around a partition, while the cores were nearly full. They look like [the known overrun](bugs/README.md) of lists on a busy machine, but were not traced.
No node ended by itself in that run.

## With calm keepers, on 29 cores

A model ran the unchanged script once at commit f2125a46, after [the changes to keepers](calm-keepers.md). It had 29 cores of a quiet machine, and its folder was in memory. Six simulations used those cores at idle priority.

All 360 deliveries were handed off, and no node ended by itself. `batonlab check` found no violation in 8,192 commands. It left out whether each query had to be answered, since the history notes no faults.
The load ended after 439 s. At their peaks, the relays took 12.7 cores and there were 52,000 sockets. The backlog cleared within 40 s of each restart of all relays.

The earlier runs had 16 shared cores and a disk, and no old build ran here. So this does not tell the changes' share of the gain from the machine's.
