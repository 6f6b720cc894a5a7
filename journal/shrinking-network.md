# When the network shrinks below its promises

Volunteers left one at a time and nobody joined. Repair filled every disk with third copies, and other lots then lost their second and their last. With real processes, three deliveries were lost with room for 1.4 copies. When half of a network left at once, repair used all that was free, and the sender found no room for one missing lot.

Figures are simulated unless they say otherwise. The runs have 100 relays of 20 GB, as full as admission allows:

```sh
batonlab sim --relays 100 --disk 20GB --deliveries 30 --smallest 15GB --biggest 25GB --hold 3000d --for 2d --tick 2m --coarse 128 \
  --keepers 1 --stand-in --outages=false --largest 0 --shrink 0.3
```

## What a shortage is

Free space can't tell: a healthy network may be 95% full, and any relay can say that it is full. So record nodes say what they have promised, which is all copies of the handed-off deliveries. Each follower takes the median, and compares it with the disks on its own roster, with the largest 2% capped as in admission. The answer is a mark on the roster, so keepers, relays, senders and the simulator all get it the same way. A property test shows that nothing that admission allows is a shortage.

## No third copies while room is short

The first design kept only a part of each disk free: a fifth from third copies, and a tenth from second copies, for healing. It seemed wasteful to let every lot sink to two copies with room for 2.9. That was wrong twice.

Cells are the deliveries lost, and then the lots that lost their last copy. After the shrinking, 5% of the relays go on being replaced each hour.

| Kept free from third; from second copies | Room for 2.9 copies, seed 7001 | Seeds 7002, 7003 | Room for 2.5, seeds 7002, 7003 |
|---|---|---|---|
| Nothing, as before | 2; 63 | 1, 2; 78, 60 | 4, 4; 102, 113 |
| A fifth; a tenth | 1; 163 | | |
| A fifth; 3% | 0; 68 | | |
| A tenth; nothing | | 0, 0; 49, 50 | 3, 2; 88, 102 |
| A fifth; nothing | 0; 36 | 0, 0; 31, 30 | 2, 2; 85, 107 |
| A third; nothing | | 0, 0; 19, 6 | 3, 1; 101, 120 |
| Half; nothing | 0; 13 | 0, 0; 5, 9 | 1, 1; 85, 109 |
| **All; nothing** | 0; 16 | 0, 0; 15, 8 | **0, 0; 22, 35** |

- Room that is kept from second copies costs more lots than it could heal.
- Third copies compete for more than room. A relay takes only a quarter of its capacity in repairs an hour, and they probably used up that budget on the newcomers, which have the only room. Refusals fell from 580,000 to about 500 without them.

The last row is also the simplest, and it covers a stripe that can't be rebuilt. Its price is that a network which lacks only 1% sinks toward two copies, and then bears a smaller sudden loss. That was too high, and the next section lowers it.

The finished rule was run again on fresh seeds, 8601 to 8603, with room for 2.5 copies. It lost no delivery, where the old rule lost 4, 4 and 3, and it moved half as many bytes.

An outage can be a shortage too. With 30% of 200 relays of 400 GB away for ten hours (`sim absence`, seeds 8501 to 8503), 4, 0 and 2 lots lost their last copy, against 1, 0 and 0 before. No delivery was lost, and nothing was deleted. With the usual disks, of which uplinks let admission use only a part, that outage is no shortage and the runs are the same.

## A small shortage costs only some third copies

A model tested the rule against a sudden loss, which the runs above leave out. It was a cliff. With 1% of the room missing and a calm network, the rule lost more than having no rule at all.

These runs use the network above with `--tick 5m`. In the first three rows, 30% of the relays vanish an hour before the end. Cells are the deliveries lost of 20, on seeds 9401 to 9405.

| Room, in copies; relays replaced each hour; length | No rule | No third copies | **Graded** |
|---|---|---|---|
| 2.97; 1%; 4 days | 1, 1, 2, 1, 1 | 2, 1, 5, 1, 1 | 1, 0, 0, 0, 0 |
| 2.97; 5%; 36 hours | 3, 2, 3, 2, 2 | 3, 4, 2, 3, 4 | 4, 1, 1, 1, 3 |
| 2.76; 1%; 4 days | 3, 5, 3, 2, 2 | 7, 10, 15, 15, 9 | 2, 3, 6, 2, 3 |
| 2.76; 5%; 2 days; no sudden loss | 2, 1, 3, 2, 2 | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |

In the graded rule, a third of the lots get no third copy as soon as room is missing, and all of them once a sixth is missing. Those lots are chosen by their numbers, so every stripe has the same share, and keepers and relays agree on them. That keeps at least a tenth of the disks free. From room for 2.5 copies down, nothing has changed.

The first try filled a fixed share of the disks, on seeds 9201 to 9203 and 9301 to 9305. With 95%, deliveries were lost to churn alone, as with no rule. With 85%, the sudden loss cost more than with no rule. 90% was good with room for 2.97. But with room for 2.5, it made third copies of which 370 to 740 had to make way again, against none.

Keepers order no third copy of those lots, and relays refuse one from a keeper that does. A sender places none of any lot, since it may be healing.

## Room to heal

With second copies alone, the script of the sudden loss still failed in two of five runs with real processes. The relays were 96% full, and a sender may not use the last twentieth, which is for repair. But only the sender can make these lots. So while room is short, repair keeps a hundredth, and a rerun gives every missing lot of a stripe one holder before any gets two. It then passed three runs of three.

With room for fewer than two copies, second copies fill every disk, and a healing sender waits for more relays.

## A third copy makes way

Withholding frees nothing in a network that shrinks slowly: its disks are full of third copies before room is missing. So a keeper that finds no holder for a lot with one copy or none asks a full relay in the lot's window for room. The relay deletes a copy only if all of these hold:

- It has seen the shortage at every check for twelve hours, with the record nodes answering. A night's outage of ten hours deletes nothing.
- It finds for itself that the named lot has at most one source, and would count on this relay.
- Two volunteers whose copies rank before its own have just served the whole lot.
- Its copy has been off its record for ten minutes. After that, the stripe's holders have told it themselves what they have, and the stripe survives the loss of any k-1 volunteers without that copy.

The search of concurrent trims has the new rule beside the old. It leaves two copies in every state, and k while there is room.

Two liars can pass any reading by fetching the lot on demand. The first idea against them was to count each lot by its best two holders. It fails on paper: the liars tell each relay that they hold only that relay's lot, and seven relays each leave them one. A second search has such liars, who tell each asker any story. It loses the stripe if the stripe is counted before the withdrawal, if a withdrawn copy is claimed, or if the two readings are taken as enough. With the count after the withdrawal it never does, since the last relay to withdraw sees all the others' withdrawals, and relies only on volunteers outside each pair.

With `--shrink 0.8 --churn 0.01 --for 4d --tick 5m` on seeds 8301 to 8303, the first delivery was lost with room for this many copies. Colluders hold every lot that they can and say that they are full (`--tactics hoard,creep,roam,lurk`). A delivery counts as lost as soon as it would be without all their copies.

| Colluders | Without making way | With it |
|---|---|---|
| None | 1.97, 1.83, 1.90 | no loss, 1.61, 1.47 |
| 2 | 2.00, 1.90, 2.08 | 1.93, 1.75, 1.65 |
| 10 | 2.47, 2.18, 2.65 | 2.47, 2.22, 2.65 |

Ten colluders are a tenth to a fifth of these volunteers, far more than k-1. They gain a little from the rule: on three other seeds the loss came at 2.61, 2.43 and 2.47, against 2.61, 2.36 and 2.33.

The simulator does not charge the two readings, which triple the traffic of such a second copy.

## What was tried on real processes

A model ran these with 16 relays of 30 MB that were two thirds full, and timers 240 times as fast. No copy made way in any of them, and each ended with three copies of every lot and a good download.

- Seven relays were paused for ten hours, came back for one, and were killed for ten more.
- A rolling restart lowered every capacity until 4% was spare. Two record nodes were killed for a time, and two relays left for good. The network then ran for 14 hours.
- Nine relays were killed during a send. It waited and said why, and was handed off with three copies seconds after they returned. A record node was then restored with an empty store, and the nine were away for 15 hours.

The last two had relays of f6dab36 too. Its `network status`, `custody` and `receive` ignore what record nodes say is promised.

## What it can't do

The first script of the slow shrinking asked that nothing be lost with room for 1.3 copies. It had 16 relays, of which one left every 14 minutes. That is more than the rule allows, for two reasons:

- The shortage is 70 minutes old at the loss. To a relay, that is the same as a night's outage, in which deleting is wrong.
- Among eight volunteers, a stripe that has lost a few copies hardly survives the loss of two more. A copy that makes way would then break promise 1.

So the script now waits 13 hours once room is missing, and two hours after each further departure. With real processes, one run each, lots had no, one, two and three copies as follows. It asks for two copies of every lot at 9 relays, which the old rule fails, and for no loss down to 7.

| Relays | Room, in copies | Before | Now |
|---|---|---|---|
| 9 | 2.5 | 0, 13, 82, 109 | 0, 0, 112, 92 |
| 8 | 2.2 | 2, 34, 90, 78 | 0, 0, 166, 38 |
| 7 | 2.0 | | 0, 41, 138, 25; no copy may make way from here on |
| 6 | 1.7 | 13, 74, 89, 28 | 10, 67, 112, 15 |
| 5 | 1.4 | 27, 90, 71, 16; three deliveries lost | 22, 94, 78, 10; two lost |

A run with four relays of f6dab36 among the sixteen gave nearly the same counts down to 7 relays.

The operator is told at 11 relays, when the largest volunteer could no longer be spared, and paged at 10, when every lot still has two copies. The first loss came at 5 or 6.

Liars can keep the last resort from being used, which is no worse than before. They can take second copies that they don't keep, or overstate their disks if they are more than 2% of the relays. A shortage within a restricted delivery's regions is not seen, and nor is one of uplink. A partition that lasts over twelve hours can't be told from a departure. A lost delivery counts as promised until it ends.

## Within hours, with joint rebuilds

[Joint rebuilds](joint-rebuilds.md) and [the level](level-repair.md) change nothing here, since room is the limit and not the lines. These are the runs at the top with `--for 24h`, on seeds 6401 to 6403. The network loses 5% of its relays an hour.

| `--shrink`; room at the end, in copies | Runs that lose a delivery, before and now | First loss, before and now |
|---|---|---|
| 0.4; 2.1 | 0, 0 of 3. The worst stripes lack 15, 15 and 13 lots of 16 | |
| 0.5; 1.8 | 3, 3 | both after 14 to 18 hours |
| 0.6; 1.4 | 3, 3 | both after 11 to 17 hours |

So these rules bear a shrinking within hours down to room for about two copies, and only just. Putting no rebuild off during a shortage did not help: the worst stripes lacked 16, 15 and 13 lots at 0.4, and all three runs lost deliveries at 0.5.

That is a bound of the rules, and not shown to be one of physics. With room for c copies, at least 2 - c of the lots have one, whatever makes way. At 1.8 that is a fifth, so at 5% churn a stripe of 96 loses a lot each hour, and its parity lasts about 16 hours unless rebuilds get room (reasoned). In the first 12 hours only deleting could make that room, and a relay can't yet tell the shortage from a night's outage.

### What stops it at 1.8 copies

**Wrong guess:** that the 12 hours are the cause. A model ran the same seeds with a wait of 30 minutes. Cells are the deliveries lost, and the worst stripes.

| Room at the end | 12 hours | 30 minutes |
|---|---|---|
| 2.1 | 0, 0, 0; 15, 15, 13 | 0, 0, 0; 5, 9, 7 |
| 1.8 | 2, 3, 2; first after 14 to 18 hours | 2, 2, 2; first after 16 to 21 hours |
| 1.4 | 6, 6, 5 | 6, 6, 5 |

The short wait widens the margin at 2.1 and saves no run. It would delete in a night's outage, so it was not kept.

Nor is it these lines: repair moves 0.2 to 0.4 Gbit/s of over 20. Below two copies, second copies fill every disk, and a rebuild would have to delete one. No stripe then survives the loss of two volunteers, so the rule that keeps promise 1 forbids that. With disks of 20 GB this is a limit of the rule.

With the peak's disks the lines set about the same bound (computed). A mean relay has 1.7 TB, and sends 189 GB an hour, of which repair gets 126 beside a crowd.

| With full disks, room for 1.8 copies and 5% churn | For each relay |
|---|---|
| Second copies to make again | 76 GB an hour |
| One joint rebuild of every stripe, which reads 80 of its 173 copies | 787 GB |
| So each stripe's turn comes every | 16 hours, or 7 with no recipient at all |
| Lots that a stripe loses meanwhile, of the 16 that it can spare | 15 on average, or 7 |

With room for two copies no lot need be single, and the copies take 85 GB an hour.

## Whole lots

Packages of 31 MB came to have 21 lots of just over 2 MB, and the script failed: the operator was told only when a lot had one copy. Thirteen relays of 30 MB have 390 MB for the 381 promised, but take only 182 of the 189 copies. So no room was missing, and the 12 hours had not begun.

Record nodes now count, for each size, the copies of that size and above against the disks' whole places. If those don't fit, the disks' ends count as promised. That is a necessary condition, so it never reports a shortage while the lots do fit, and it needs nothing new on the wire. It can still miss one with mixed sizes. Taking a lot off every disk was rejected, since it could delete on a network with room. The runs of `--shrink 0.4` above are unchanged.

| Script, on real processes | Before | Now |
|---|---|---|
| Unchanged, with relays of 30 MB | right in 1 run, and three earlier ones failed | right in 5 of 8 |
| With 35 MB, and a check that the operator is told once whole lots don't fit | fails that check, in 1 run | right in 10 of 10 |

The three failures lost nothing, and the alert was in time. Nine relays of 30 MB have exactly 126 places for the 126 copies that the script demands, and one lot stayed at one copy beside another at three. Only a lot's lowest-ranked holder may give way, and it can't help if it holds the needy lot itself (reasoned). The script meant room for 2.5 copies there, and had lost it when the shape changed. So it was replaced: its relays have 35 MB, and its setup fails unless nine have room for 2.4 to 2.5 copies. It takes over six minutes, so it stays in `long.txt`.
