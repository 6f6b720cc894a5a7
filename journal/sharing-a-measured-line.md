# A crowded uplink is shared at the rate that peers acknowledge

## The problem

Doubled churn needs two thirds of a crowded holder's line for repair ([the bug](bugs/days-of-doubled-churn.md)). Repair got that only on a line of the declared speed.
`wrong-uplink-starves-repair` counts bytes on the wire at two holders with lines of 20 Mbit/s, beside ten recipients and twelve copying relays. At f6dab36 repair got 39% of a line a quarter as fast as declared, 36% at a half, 79% as declared and 12% at twice. With two copying relays it got 15% of a rightly declared line.

Fair queueing decides only while turns wait in the relay. On a line slower than declared they never did, so the sockets filled and TCP shared the line by connection. The governor also never saw a full line, and cut repair to a third. On a faster line users took the free turns, of which repair could have only a quarter.

## The rule

A meter (`hold/meter.go`) asks once a second how many bytes all peers have acknowledged. Linux tells that; other systems count the bytes that sockets took.
A gate (`hold/crowd.go`) closes when repair and users both want bytes, the line may be full, and either side lacks a tenth of its part. It also closes when turns are being held to the declared rate. Behind a closed gate the old fair queue runs at the measured rate, with no free turns.

| Phase | Share of the measured rate | Ends |
|---|---|---|
| Draining | 80%, and down to 50% while the sockets still keep the line full | when the sockets are empty, and the side has its part or has stopped gaining |
| Cruising | 98%, less what the line has not carried | when a side falls back, after 16 s, or 3 s after the line has slowed by a tenth |
| Probing | 110%, then 130% while the rate grows | when it stops growing |

If the side gained nothing, the gate opens and rests, for 3 s at first and twice as long after each trial in vain, up to 48 s. It also opens once the demand has stayed below it for 3 s. While it is closed, the governor lets repair have four fifths of the measured rate.
All of this is in the machine, so the seeded world and the engine's tests drive it. The lower share for full sockets and repair's quarter of the free turns are deleted. Free turns stay, for lines that only users fill.

## What was tried

Real figures are repair's and the recipients' percent of the real lines, once each, on a shared machine with a load of 20 to 60.

| Version | A quarter of the declared rate | A half | As declared | Twice | Two copying relays |
|---|---|---|---|---|---|
| A prototype: only users wait, at 85% of the best recent second | 77 / 21 | 78 / 20 | 80 / 18 | 78 / 20; 72 / 26 | 31 / 67; 50 / 48 |
| One gate for all turns, draining at 80% | 76 / 22 | - | 76 / 22 | 79 / 19 | 75 / 22 |
| Deeper draining, and a gate for users too | **56** / 39; 66 / 30 | 77 / 20 | 79 / 18 | **61** / 16; 78 / 19 | 78 / 19 |
| **With the governor told of the gate, and 3 s before it opens** | 76 / 20 | 73 / 18 | 77 / 19 | 77 / 19 | 72 / 21, at a quarter |

The last version also gave 78 / 19 with 30 recipients and 79 / 19 behind a queue of 5 ms, both at a quarter, and 79 / 19 with 30 recipients as declared.

The finished rule was then run on a far busier machine. These are all its runs.

| Load on 32 cores | A quarter | A half | As declared | Twice | Two copying relays, as declared |
|---|---|---|---|---|---|
| 105 to 235 | 69 / 26; 78 / 19; 67 / 21 | 79 / 19; 72 / 20 | 71 / 26 | 77 / 20; 68 / 16; 78 / 19; 79 / 18 | **60** / 24; 78 / 19; 76 / 22 |
| 140 to 350, with runs over twice as long | **52** / 37; **39** / 28 | **54** / 21; 71 / 17 with 30 recipients | **58** / 19 | **47** / 16; **22** / 10 | **27** / 22 |

In the runs that missed, the holders did not fill their lines. The likely cause is that the processes got no CPU, but those runs have no trace and no control. The run with 69 / 26 has both. Its gate took 8 s to empty the sockets, which reached into the measured time, and the prototype got 77 / 21 beside it.
`crowd-leaves-repair-a-third` gave 69 / 17, once, at a load of about 200.

**Why two copying relays got so little.** Under the prototype the router's queue never emptied. Socket statistics showed round trips of 105 ms, 7% of repair's bytes sent twice, and its three connections each with about 32 KiB under way, the copier's smallest window. Twelve copiers have enough connections to make up for that, and two don't. We first suspected the copier's requests and then the governor, but emptying the queue was enough: 75% with no change to the copier.

The prototype was not kept for three more reasons, which were reasoned and not measured. It held users to 85% of their recent rate on a line that was not full, whenever any repair ran. It gave a wave's repair the part of routine repair. And its meter lived outside the machine, where no model reached it.

These failed in the engine's model, over 40 seeded lines and crowds:

- **Judging a side by its grants.** A starved side has none, so the gate opened on it. Waiting wants count now.
- **Lowering the rate whenever a round carried less than was granted.** One socket that takes bytes looks the same, and the rate sank to a fifth of the line. Now only a backlog that has built up over rounds lowers it.
- **Opening the gate when a probe finds room.** One open second lets a crowd refill its sockets, and draining them takes up to ten. Ten seeds failed.
- **Ending the drain as soon as repair had its part of the grants.** Repair's own empty sockets take the first bytes. Three seeds failed.
- **Level users.** With equal service, twenty users took their turns in one lump, and each lump looked like a shortfall. The gate staggers them.

We also took noise of 25% in the model's acknowledged bytes for a fault of the gate. The model read acks only when a connection next needed them.

## Repair could take all of a user's share

A claim that could take nothing saved up 1 MiB of service. Repair's service is so cheap that this was many seconds of the whole line, in which users got nothing. It now saves one block. With that and the gate, TestRepairAndUsersEachKeepTheirPart has its earlier floors and its check for a starved user back.

## A second look, on a quiet machine

A model that wrote none of the gate tested it. The script's cases ran side by side on 32 cores that did nothing else, three times for each build, in turn. Lines have 20 Mbit/s, and the script declares 10 unless a case says otherwise. These are all the runs. Those in bold miss two thirds for repair or an eighth for recipients.

| Case | f6dab36 | The gate as first built |
|---|---|---|
| 80 declared | **57 / 41; 28 / 70; 41 / 57** | 77 / 18; 76 / 19; 70 / 25 |
| 40 declared | **36 / 62; 24 / 74; 39 / 59** | **49 / 46**; 75 / 20; 75 / 19 |
| 20 declared | 79 / 19; 78 / 20; 79 / 19 | 79 / 19; 79 / 18; 79 / 19 |
| 10 declared | **22 / 66; 18 / 70; 19 / 69** | 78 / 18; 79 / 18; 78 / 19 |
| Two copying relays | **8 / 85; 13 / 76; 7 / 91** | 74 / 24; 75 / 22; 72 / 26 |
| The same, 20 declared | **10 / 88; 22 / 75; 34 / 64** | 77 / 21; 78 / 19; 79 / 19 |
| 30 recipients | **42 / 9; 38 / 25; 41 / 22** | 76 / 21; 78 / 20; 78 / 19 |
| The same, 80 declared | **29 / 69; 37 / 61; 30 / 68** | 78 / 18; 77 / 19; 77 / 19 |

So a starved machine does not explain every miss. Four faults were found.

1. **One trial could open the gate for 45 s.** In the engine's model, a line that faltered during the trial left repair 17 to 19% in 2 of 40 seeds. With rests that start short, no seed fails. One such holder of two would give the 49 / 46 above, but that run has no trace, and six traced runs did not show it. The extra trials cost the users of a half-full line 1% over the first four minutes.
2. **A dip lowered the rate for long.** In a trace on a busy machine, a real holder sank to two thirds of its line and stayed there for 20 s. In the model, a dip of 3 s left 82% of the line in use. Probing 3 s after a dip brings that over 90%. Going on with a probe while the line carried it was built too, gained nothing by itself, and was removed.
3. **One fast second kept the gate open for an hour or two,** if the declared rate was too high as well. The script restarts its holders, which hid that. With `KEEP=1 SETTLE=60 MB=300 DECLARED=80`, real holders gave 32 / 66, once, on a busy machine. The best second is now forgotten within a minute.
4. **Far peers throttled the line.** Their acknowledgements come in the next round, so each rise of the gate's rate looked like a backlog, and the cut that followed like a slower line. Now only a probe's rise counts.

The second series compares the gate before and after the first three changes, with the longer probes still in.

| Case | Before | After |
|---|---|---|
| 80 declared | 77 / 19; 75 / 19; 77 / 19 | 77 / 19; 77 / 20; 75 / 19 |
| 40 declared, four at once | 79 / 18; 78 / 19; 79 / 19; 79 / 19; 79 / 18; 75 / 21; 73 / 18; 79 / 19; 75 / 22; 79 / 19; 77 / 19; 77 / 19 | 76 / 19; 78 / 19; 79 / 19; 79 / 19; 78 / 19; 77 / 18; 78 / 19; 78 / 18; 78 / 19; 68 / 25; 79 / 19; 78 / 19 |
| 20 declared | 79 / 19; 79 / 19; 78 / 19 | 77 / 20; 79 / 19; 79 / 19 |
| 10 declared | 77 / 20; 76 / 19; 78 / 20 | 79 / 19; 79 / 19; 78 / 19 |
| Two copying relays | 72 / 25; 74 / 24; 77 / 21 | 77 / 21; 73 / 24; 76 / 21 |
| 30 recipients | 78 / 20; 76 / 21; 77 / 21 | 77 / 20; 77 / 19; 76 / 20 |
| Lines of 100 Mbit/s, 200 declared | 78 / 19; 77 / 19; 83 / 14 | 78 / 19; 78 / 19; 78 / 19 |
| `--upload-limit 10Mbit`, where two thirds of the limit is 33 | 41 / 10; **27 / 23**; 40 / 11 | 41 / 10; 41 / 11; 40 / 11 |
| Just after a faster line, 80 declared | not run | 78 / 20; 78 / 20; 77 / 18 |

Misses are too rare for this series to prove the first change. The fourth change came later. With it, the script ran six times, on a shared machine. In the order of the first six rows, it gave 78 / 19; 79 / 19; 78 / 19; 79 / 19; 77 / 21; 78 / 19.

**Far peers** were tried only in the model, since the kernel at hand could not delay packets. The figures are the share of a line of 20 Mbit/s in use, and then its share 45 s after the line has doubled. Each cell has 10 Mbit/s declared, and then 40.

| Version | 300 ms away | 600 ms away |
|---|---|---|
| A gate that never closes; with 40 declared, repair has under two fifths | 0.69, 0.25; 0.98, 0.97 | 0.79, 0.53; 0.90, 0.87 |
| As first built | 0.86, 0.76; 0.80, 0.63 | 0.41, 0.09; 0.40, 0.07 |
| No rise counts as unsent, with the longer probes | 0.96, 0.99; 0.96, 0.98 | 1.00, 0.92; 0.95, 0.98 |
| **Only a probe's rise counts** | 0.98, 0.97; 0.97, 0.96 | 0.79, 0.71; 0.92, 0.85 |

The third version lets probes leave a queue, and a single near user then got 16% of the line where a test asks for 19%. Averaging two rounds' grants and keeping two backlogs failed several tests each. About 60 settings were tried on these same cases, and the results at 600 ms vary widely among close ones. On fresh cases, TestFarPeersDoNotThrottleACrowdedLine asks for 85% at 350 ms and 60% at 500 ms, where the first gate used 22 to 48%. The better cure is for the meter to know the round trip, or the bytes that sockets have not sent.

## Costs and limits

- Beside repair that can't grow, each trial of the gate costs users a fifth for about 3 s in 51, and more often in the first minute. The model's users lost up to 2% on a line that was half full, and up to 2.5% on a full one.
- Beside a crowd, repair may use more than the declared rate. Alone it keeps to four fifths of that, and `--upload-limit` always binds.
- While the gate is closed, repair keeps its part even if the household's traffic makes the line queue. The relay sends no more in all than the crowd would have taken.
- Bytes that a middle relay passes on count as acknowledged, and no gate holds them. A relay that passes on much should gain less; that was not measured.
- The gate stays open below about 1 Mbit/s.
- A line that has slowed to under 70% of both its declared rate and its best recent second looks as if it had room, for up to a minute.
- With all peers 300 ms or more away, the gate follows a line that grows only slowly, and at 500 ms it may leave much of the line unused (see above).
- Not tried on real processes: long round trips, lines over 100 Mbit/s, and systems other than Linux.

`Machine.MeasuredUplink` is the best second of the last 30 to 60 s of serving.
