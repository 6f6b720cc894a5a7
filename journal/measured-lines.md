# Only a test upload sets a relay's measured speed

## The problem

Admission, placement and the order queues went by `--uplink`, which a volunteer had to guess. One who declared four times the line got four times the lots that it could keep repaired. [Sharing by acknowledged bytes](sharing-a-measured-line.md) had mended repair's part of such a line, but not what the network promised.

## Options

Only the third was built. The objections to the others are reasoned.

| Option | Against |
|---|---|
| The best second of ordinary serving, `MeasuredUplink` | It is a lower bound. Slow recipients or an idle day would lower the figure, and a recipient in the same house would raise it |
| Ten seconds in which three peers have unsent bytes and the witnesses see a queue | A household's backup beside slow recipients looks the same, and then the trickle counts as the line. It needs Linux's socket statistics. A new relay never fills its line, so it needs a test upload anyway |
| **A test upload alone, which traffic can only bring forward** | It costs up to 100 MB, and five seconds of a full line |
| A daily test on every relay | 200 GB a day among 2,000 relays, mostly to confirm what was declared |

With one source for the figure, a false suspicion costs a test and changes nothing. A test beside the household's traffic gets eight connections' share of the line, and the best of 36 hours counts.

The test sends `Data` frames for no piece, which every release discards, so a new relay can measure itself among old ones. The echo call would have measured the peers' uplinks too.

The relay then goes by the figure as if it had been declared: in its check-in, its repair's governor, its order queue and its rate as a middle relay. Otherwise a relay with no `--uplink` would have promised its measured gigabit and repaired at the assumed 20 Mbit/s.

## On shaped lines

`scripts/bugs/run overstated-uplink-is-counted` has three real relays behind lines of 20 Mbit/s with queues of 100 ms. It ran on a busy machine.

| The relay declares | and serves | The roster had before | and has now |
|---|---|---|---|
| 80 Mbit/s | a fast recipient | 80 | 19.1 |
| nothing | nobody | it could not start | 19.1 |
| 20 Mbit/s | a recipient of 2 Mbit/s | 20 | 20, with no test |

The column "before" follows from the old code, and was not run. `wrong-uplink-starves-repair` then gave repair and recipients 76 and 20% of the lines with 10 Mbit/s declared, and 78 and 17% with 80 declared.

## A wrong guess

Our first test of "slow recipients lower nothing" gave the recipient `--limit` and the relay a line of 2 Mbit/s, and expected the declared 80 to stand. A limited recipient reads in bursts, the bursts queued, and the test upload found the true 2. That is the right answer. The test now gives the slow recipient a relay whose line is as declared.

## A second test

A model that wrote none of this tried it on real processes.

- **`relay init` understated the cost.** With 500 GB and no `--uplink` it said 6 TB a month, by the assumed 20 Mbit/s. Seconds later the relay had measured a line on which that is 50 TB. It now gives the most that the capacity can cost.
- **Tests used up the peers' monthly limits.** Among three relays, one test took 52 MB of a peer's 2 GB, so a month of them would take nearly all. Sorting slow peers last helps only among many. A relay that the roster lists as slower than a limit of 100 GB allows is now sent none.
- A relay with such a limit was told that it measures its line, which it never does.

A test kept to `--upload-limit`, and worked with peers of f6dab36.

## A router that shows no queue

The simulator [lost deliveries](level-repair.md#with-measured-lines) if every relay declared twice its speed and none noticed. A model checked whether real relays can fail to notice. Two holders on lines of 20 Mbit/s declared 40, and twelve empty relays copied from them, in the setting of `wrong-uplink-starves-repair`. The machine was overloaded, and that can pass for a queue.

| The router's queue; the load | Each holder was tested after |
|---|---|
| 100 ms; repair alone, twice | 28, 14, 45 and 43 s |
| 5 ms; repair and four recipients | 125 and 100 s |
| 2 ms; repair alone | 119 s, and **not in 240 s** |

So they can. The kernel had no fair queue to try.

A declared speed is now also doubted once the relay has run for an hour and moved 1 GB, and has never sent at four fifths of that speed. That takes up the table's "daily test", but spares relays that are idle or have proved their line. It costs at most 100 MB a day. Among fewer than 16 volunteers the rule is off, since a test there may measure the peers. The 16 was chosen, not tuned, and ten minutes in place of the hour [gained nothing clear](level-repair.md#with-measured-lines). A line of over 500 Mbit/s may now be underrated even with `--uplink` (reasoned).

`TestADeclaredUplinkThatShowsNoQueueIsTestedAfterAnHour` runs the real relay on fake time, and fails without the rule. The rule was not run on real processes.

## Not done

- Among few volunteers, the peers bound the figure. Two with `--download-limit 2Mbit` made a far faster line count as 3.9 Mbit/s. With fewer than two fit peers there is no test. `--uplink` avoids both.
- The downlink is not measured.
- Among fewer than 16 volunteers, too high an `--uplink` stands behind a router that shows no queue. Leaving the flag out avoids that.
- 100 MB last under a second at 1 Gbit/s, which a far peer's slow start fills. So such a line is underrated (reasoned).
