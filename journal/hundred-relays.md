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

Lack of CPU is the likely cause, but that is not proved. The load hardly recovered once the faults had ended. A second try, with priority for the record nodes, had 124,000 sockets and 27 handoffs after 400 s, and was stopped.
