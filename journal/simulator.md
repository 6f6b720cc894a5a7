# The simulator

The problem: show that 300 deliveries survive a week on 2,000 and 20,000 relays, with the daemons'
own decisions. That is 6 million copies and about 53 million repairs. `docs/simulation.md` has the
results and what the model leaves out.

## What to run for real

A whole `repair.Duty` for each of 2,400 keepers would follow every holder of every delivery eight
times over. So the simulator first kept one view of its own for each delivery, and called only the
rules for a stripe. No lie could reach that view, and it was replaced: see `collusion.md`. With it,
a week at full size lost nothing on 2,000 or 20,000 relays, and losses began between 10% and 15%
churn an hour on 250 (`docs/simulation.md` at commit `3108eda`). Those runs have not been repeated.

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
