# The simulator

The problem: show that 300 deliveries survive a week on 2,000 and 20,000 relays, with the daemons'
own decisions. That is 6 million copies and about 53 million repairs. [The last sections](#the-figures-in-full) have the
results and what the model leaves out.

## What to run for real

A whole `repair.Duty` for each of 2,400 keepers would follow every holder of every delivery eight
times over. So the simulator first kept one view of its own for each delivery, and called only the
rules for a stripe. No lie could reach that view, and it was replaced: see `collusion.md`. With it,
a week at full size lost nothing on 2,000 or 20,000 relays, and losses began between 10% and 15%
churn an hour on 250 (the page `simulation.md` of the manual at commit `3108eda`). Those runs have not been repeated.

Links are budgets of bytes for each tick, spent in order of priority. Reserving each link's next free
moment would cost less, but has no priorities; it was not built. Deliveries decide in parallel, each
with its own random source, and bytes move on one core, so a seed gives one result.

The load is a steady state, with deliveries of all ages at the start. Uploading all 300 from an empty
network would spend the first day below the peak.

## Speed

With that first view a repair cost about 80 µs of CPU, mostly in judging and noting a stripe's 210 copies. That is about
26 CPU-seconds for a virtual hour, and a whole week with its outages took 2 hours of CPU. I had planned on 30 µs. A
network that can't keep up costs far more, because most orders are refused and picked again.

With the real duty, six hours of the peak at `--coarse 8` took 203 s of CPU, most of it in cache misses. Each roster and each round of orders walked all of a delivery's holders, and each lost
holder ranked all relays as keepers again. Without those walks, and with less frequent garbage collection, it takes 91 s for the same report, and 76 s with rarer probes. Real keepers gain too. Huge pages gave 4%, and were dropped.
A copy still costs about 300 µs, so a month with lots 8 times too large is hours of CPU.

On a quieter EPYC server the same code took about 160 µs a copy. A keeper now judges only the holders of which there is news, and a pick searches one byte for each copy of the stripe (3158459).
Four runs, one with hostile members, gave the same reports byte for byte. With huge pages too, six hours at 10% churn take 20 to 21 s of CPU, not 26 to 28.
We had hoped for twice the speed. The profile is flat: no function has over 4% of it, and it looks like waiting for memory. The heaviest month, 34 million copies, takes 74 minutes on one core; 10% and 15% take 52 and 46.
Deciding runs on all cores. Not done: `Gate.Decide` walks all accounts, which is 40% of a run while 300 offers wait.

## Wrong turns

- I ran the trade-offs on a quarter of the relays with a quarter of the load, to save time. That is a
  different network: a stripe then covers 42% of the relays, and the results were far worse. It
  found a real defect (`placement.md`), and the trade-offs were run again at full size.
- The first full runs were thrown away for that fix, and the next one on 2,000 relays for a slow pick.
- The first outage test, under 4 hours into a run, was made good in about an hour, and I took that as
  typical. Every relay still had room then. After two days the old relays are full, all repair goes
  to the young ones, and the same outage takes longer.
- The loss model found that a stripe of 4+3 lots was a little less safe than 6 TB in full stripes
  (`geometry.md`).

## The figures in full

These were the figures at commit 324d351. [Performance](../docs/performance.md) has the current ones.

Every figure here is simulated unless it says "real". It is on 2,000 relays, with seed 1 unless it names more.
Runs are from commit `257b770` unless they name another; the peak load is from `8ab038c`.
CPU times are from a busy Xeon server. `go test ./internal/lab/sim` runs a small version of each scenario.

### The peak load

- 300 deliveries are live at all times, from 50 GB to 8 TB, evenly on a log scale: 470 TB, or 1.5 PB
  with copies and parity. Each is held 7 days, and then its like is offered. They start out at all
  ages, so about 43 are sent each day. Each has its own sender, with the default quota.
- Half have one recipient and a tenth more than nine. One of 6 TB and one of 8 TB go to 40 recipients
  from 1 Gbit/s. Other users have 50 Mbit/s to 1 Gbit/s, enough for two days' transfer.
- Relays have symmetric links: 30% have 100 Mbit/s and 1 TB; 30%, 20% and 20% have 300, 500 and
  1,000 Mbit/s and 2 TB. That is 2.1 PB of usable capacity. One volunteer runs a tenth of them.
- 5% of the relays leave for good each hour, and empty ones join.

Both runs are `sim --coarse 8 --tick 2m --for 60h --outages=false`, at about 25 minutes of CPU. The second adds
`--largest 0 --deliveries 380`, which offers more than admission takes.

| | Peak load | At admission's limit |
|---|---|---|
| **Handed-off deliveries lost** | **0** | **0** |
| Most lots of a stripe without a copy; 7 is a loss | 1 | 2 |
| Promised at the end, of usable capacity | 74% | 87% |
| Stored, mean | 71% | 81% |
| Repair traffic, of 850 Gbit/s of uplink | 172 Gbit/s | 191 Gbit/s |
| The same, in stored bytes an hour | 5.1% | 5.0% |
| Copies outside their lot's window, at the end | 2.9% | 1.7% |
| Lots with too few copies that count, at the end | 5.4% | 4.4% |
| Recipients' stretch: median, p99 | 1.001, 1.007 | 1.001, 1.008 |

So a window of 16 fills unequal relays as far as admission allows. What is promised and not stored is still being uploaded.
Repair moves hardly more than the 5% that churn takes. The peak load is at admission's limit too, since the largest volunteers
count for less than they declare: some offers wait for hours. A new relay starts empty, so the young relays' downlinks limit repair before any uplink does.

Run for a whole week, the peak load loses nothing, and no stripe has more than 2 lots without a copy.

![Repair traffic at admission's limit](plots/sim-repair.svg)

`batonlab sim plot` drew this. That command has since been deleted; commit b613c1b has it.

### Other churn

More is offered than admission takes, with `--stand-in --outages=false`. The relays can **bear** their usable capacity at the true churn. Figures are means of a run's second half.
These are the first runs; [whole months](months.md) came later. The [journal](admission.md#measured-churn) has the flags, and the rules of before.

| Churn an hour | Days | `--coarse` | Lost | Worst stripe | Promised | Of what they can bear | Repair an hour |
|---|---|---|---|---|---|---|---|
| 10%, `--empty` | 3.9 | 24 | 0 | 2 | 1.01 PB | 81% | 10.5% |
| 15%, `--empty` (`ed6f88b`) | 3.6 | 16 | 0 | 2 | 0.65 PB | 77% | 15.8% |
| 25%, `--empty` (`f05d0e5`) | 10.5 | 8 | 0 | 3 | 0.37 PB | 74% | 24.4% |
| 5% for a month of `--history`, then 10% on a full network (`f05d0e5`) | 4.2 | 16 | 0 | 5 | 1.62 PB, falling to 0.96 | | 9.9% |
| 5%, `--shape 0.5 --returns 0.7 --history 45d` | 6 | 32 | 0 | 1 | 1.91 PB | | 2.06% |
| 5%, `--limited 0.33`: monthly limits or hours (`322f160`) | 7 | 32 | 0 | 1 | 1.02 PB | 70% | 5.2% |

In the last run no relay used more than 85% of its limit. At 5% a full network has promised 83 to 86% of its usable capacity without the largest volunteer.

### The chance of a loss

A run can't show one loss in a million, so `batonlab sim odds --size 6TB` works it out, for holders
that leave independently and a rebuild that takes an hour.

| 3 copies | 6 TB | Worst package under 5.5 MiB, in a narrow stripe |
|---|---|---|
| 7 days of 5% churn, a copy mended in 10 minutes | 6e-21 | |
| The same, mended in an hour | 3.6e-10 | 1.6e-10 |
| 10% of the relays vanish at once | 4.0e-10 | 1.5e-11 |
| 20% | 5.7e-4 | |
| 30% | 0.63 | |

A test holds every size up to 16 TB under 1e-6 in the second and third cases. The model gives each copy its own relay. A
package of one stripe shares relays, which raises its chance in the third case to 2e-10 ([journal](handoff-spread.md)).

### Against real processes

`batonlab sim compare ./baton` runs one scenario both ways: 400 MB through 16 relays that are limited
to 25 Mbit/s, at time scale 20. Two relays are killed after the handoff, repair makes that good, and
the package is received. The real figures are from one run on a heavily loaded 32-core machine.

| | Simulated | Real |
|---|---|---|
| Handoff, client at 100 Mbit/s | 35.1 s | 39.2 s |
| Back to 3 copies | 15.5 s | 17.8 s |
| Bytes repaired | 163 MB | 177 MB |
| Receive | 32.1 s | 32.1 s |

The simulator is optimistic. Its stretches are what the links and the rules allow, not a measurement
of the programs.

## The rules in detail

As they stood at commit 324d351. The manual has the outline, and the code has the present numbers.

### Options

| Option | What it does |
|---|---|
| `--keepers 1`, the default | Seven of each delivery's eight keepers let their turns pass. Repair starts 10 minutes later on average, with an eighth of the orders under way. A run costs an eighth. |
| `--stand-in` | The keepers at work also get the turns, places and budgets of the others. One keeper alone can't order more than 25% an hour. |
| `--coarse N` | Pieces are N times as large. There are fewer lots, each takes N times as long to copy, and a mender that stalls is believed for longer. Routine probes are N times rarer. The roll is called once, so its stretches and custody gaps mean nothing. |
| `--keepers 0` | No repair is run. It only counts the lots for which colluders have every copy that counts, and takes 7 in a stripe for a loss. |

### What it leaves out

- **Pieces and packets.** A lot is a flow of bytes, moved in ticks. No link carries more than
  its rate, but there is no latency, loss, disk or CPU. Links serve the oldest transfer first, within
  these priorities: endangered lots, recipients, then routine repair and handoffs with half each.
- **Messages.** Probes, lookups and orders take no time or bandwidth. All see one roster, which drops a relay 75 s after it goes.
- **The sender's and the relay's transfers.** Small models stand in. The sender replaces a lagging holder
  and adds no spare; a roll call takes one instant.
- **The record.** Its nodes are one gate that never fails. Saved votes, the record's bytes and withdrawn invites are tested on real processes only.
- **Hostile bytes.** What hostile users send takes space and slots, but no link. Trickled orders do take the relay's downlink.
- **Trimming.** Holders judge at one instant, and skip the second audit.
- **Other faults.** Nobody damages a lot, and there are no partitions.
- **The first 300 uploads.** Those deliveries are placed at once, in their windows, at the start.
