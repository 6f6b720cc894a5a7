# Twice the load on the same relays

## The problem

At twice its load the workload `long` gave sends 1.10 and 1.18 (median and worst), and receives 1.10 and 1.17, against goals of 1.015 and 1.01.
Nobody knew whether the links could carry that at all.

## The bound

Recipients take 810 Mbit/s and senders put 232. A put byte makes relays send each other 3.28: two more copies, the parity and the builders' input.
At least 1.09 of those leave reachable relays, since pieces enter and are built there. `batonlab seeded` now prints this for any workload.

| Link | Has, Mbit/s | Is asked for | Holds a load of |
|---|---|---|---|
| All uplinks | 4,050 | 1,571 | 2.58 |
| Reachable uplinks | 2,700 | 1,064 | **2.54** |
| Downlinks | 16,200 | 993 | 16 |

85% of that is 2.16, so the goal is 2. **Hole punching would raise this bound by 1.5%**, so it is not what `long` lacks. On `fleet-1000` it would raise it from 2.18 to 3.98.
The bound leaves out churn, acks, and packets that are sent twice. It needs each row to go from its first holder to an outbound-only one, and from there to the third holder and the builder.

## Who waited, and for which link

`long-short --load 2` shows the same gap in 3 to 5 minutes. Its reachable uplinks were 91% busy: the fastest 100%, and the slowest 58%. The outbound-only ones were 22% busy.
In a run cut to 70 s of the peak, reachable relays sent other relays 440 Mbit/s where 250 are needed.

| Who waited | For | Why |
|---|---|---|
| Everyone | reachable uplink | Some lots had no outbound-only holder and others two, of which the second is no use |
| Everyone | the same | The third holder waited 2 to 4 s for the outbound-only one, and then asked the first. A busy first holder is why the row was slow, so this fed itself |
| Everyone | the same | A builder was told of a row before its last pieces had reached the outbound-only holders, and asked anyone after 1 s |
| Recipients | nothing: their links had room | Their gauges pinged the nearest fast relays, whose queues were always full. So they kept the least number of flows |
| Both | the fastest relays | Those got a third more lots for their links than the slowest, won most entries, and were everyone's first choice |
| Senders | other relays' pulls | A relay had six places and a few more. Flows that crawled held them, its other lots gained nothing, and senders put 1 to 2% of all pieces again |
| Senders | their own links | With holders that late they stopped having parity built, which costs 9% |

## What each change gains

`batonlab seeded long-short --load 2`, seed 1, one run each. Cells are the median and the worst. A load of 1 gives 1.025, 1.034 and 1.008, 1.010 there.

| | Sends | Receives | Outbound-only uplinks busy |
|---|---|---|---|
| Before | 1.137, 1.178 | 1.102, 1.197 | 22% |
| A: one outbound-only holder a lot; rows wait up to 7 s for it, and builders 4 | 1.085, 1.115 | 1.097, 1.137 | 52% |
| B: A, and up to three times the flows while gauges are blind | 1.074, 1.096 | 1.049, 1.111 | 52% |
| B, and slow relays get their part of the lots | 1.069, 1.082 | 1.029, 1.061 | 57% |
| B, and a run begins with the least busy holder | 1.067, 1.085 | 1.025, 1.057 | 59% |
| That, and pieces enter at the least busy holder | 1.056, 1.065 | 1.011, 1.018 | 61% |
| All of those | 1.047, 1.062 | 1.013, 1.026 | 64% |
| All but the builders' waits | 1.060, 1.073 | 1.016, 1.026 | 60% |

From B on, rows wait 6 s and builders 3. The parts of A alone, in the run of 70 s:

| | Neither | Dealing alone | Waiting alone | Both | With the builders' waits |
|---|---|---|---|---|---|
| Outbound-only uplinks busy | 27% | 44% | 48% | 67% | 73% |
| Least share of its parity that a send had built | 45% | 83% | 84% | 100% | 100% |

**The short run hid two things.** Only the whole of `long` has relays leave, and time for laggards to pile up.

| `long --load 2` | Seeds | Sends | Receives |
|---|---|---|---|
| A | 1 | 1.073, 1.113 | 1.084, 1.134 |
| B | 1, 2 | 1.066, 1.147 | 1.048, 1.087 |
| B, and slow relays get their part | 1, 2 | 1.038, 1.065 | 1.026, 1.054 |
| B, and the least busy holder | 2 | 1.038, 1.058 | 1.014, 1.025 |
| Both | 2 | 1.030, 1.039 | 1.015, 1.024 |

The slow relays' part had looked like noise in the run of 70 s. And 24 places for a relay's pulls changed nothing in `long-short`, but in `long` (seed 2, up to second 1,440)
senders put 1 piece again for a stuck holder, against over 300 (that run also kept trials from raising the gauges' round trips, which did nothing in `long-short`). In `jam` they changed the median by 0.001, and drops from 2.5 to 2.1 (two seeds).

## The designs

**Dealing.** Each lot is due as many outbound-only holders as their share of the relays' weight gives it, rounded up or down in turn. I first meant to give every lot one.
But where they are few, a colluder would then win a third of the copies by saying that it is one. With shares kept, colluders with a share c of the relays own a lot with a chance of
c³ at most while a third or fewer are outbound-only, as before; with half it is up to 1.19 c³, much as under the earlier rule. That is arithmetic. It replaced the extra weight that such relays had in a pick.

**Waiting.** A row waits for a sixteenth of the time that the send has left, from 2 to 6 s. The holder works that out from the rows that it has seen. The sender takes a holder for stuck after 10 s, which bounds it.
12 s gained 2 points of the outbound-only uplinks, and 4 s lost 3. The rule for a lot's last two rows now holds only for the package's, which in stripes of 16 rows had exempted an eighth.

**Blind gauges.** Two gauges share the link's own queue, but not their peers'. So the share of pongs on which they disagree by 16 ms says how busy the relays are: 20 to 45% at a load of 1, 45 to 75% at 1.5, and 70 to 85% at 2.
On quiet links `BenchmarkLasting` gives the very same figures with the rule as without.

| Option, in the run of 70 s | Recipients' median share of their links | Verdict |
|---|---|---|
| As it was | 0.982 | |
| Move a gauge that has had no clear pong for 3 s | 0.992 | A new peer's least round trip then includes the link's own queue, so its pongs look clear, and flows ran up to 130 |
| More flows while the rate dips 1 to 2% under its best | 0.992 to 0.994 | It rose as much at a load of 1: the best of many noisy periods is too high. It would also starve an office's other traffic |
| Always 22; 30 flows | 0.992; 0.994 | Costs processor time on quiet networks too |
| **By the gauges' disagreement** | 0.992 to 0.995 | Chosen |

**The least busy holder.** I had planned to have relays state their load in pongs, which an old relay could ignore. But a pong's own delay says the same, needs no change to the wire, and is no claim.
All peers are pinged every 2 s, within an eighth of a percent of the link, and only while the gauges disagree. A first version took a peer that had not been pinged for idle, so it beat all that had.
Another counted a queue in full for any piece, so that in `jam` small ones entered at slow relays: 1.236 and 1.263 on two seeds, against 1.221 and 1.237 with no comparing. Counted by the piece's size, it gives 1.218 and 1.244.

These gained nothing that one run of `long-short` could show, and were left out. They were switches in a private build, and have no commit.

| Tried | Sends | Receives |
|---|---|---|
| For comparison | 1.055, 1.069 | 1.010, 1.016 |
| A relay's fair queue weighs handoffs four times | 1.056, 1.058 | 1.012, 1.023 |
| A relay paces itself at 86% of its link, not 94% | 1.053, 1.058 | 1.011, 1.018 |
| 48 places for its pulls | 1.052, 1.063 | 1.012, 1.024 |
| Pings every 4 s | 1.053, 1.067 | 1.012, 1.020 |
| Senders get no more flows when blind (kept, since it is less) | 1.056, 1.061 | 1.010, 1.017 |
| A recipient's flows owe 1.5 round trips and 200 ms, not 3 (against 1.050, 1.063 and 1.011, 1.021 then) | 1.046, 1.055 | 1.016, 1.021 |
| One round trip and 150 ms | 1.045, 1.050 | 1.022, 1.031 |

## What is left

[Earlier figures](earlier-figures.md#the-load-held) has the curve. At a load of 2 all reachable uplinks are now about equally busy, at 91 to 96%, where the bound needs 79%.
So little is spare that a seed's departures probably decide: seed 3 gave sends 1.016, 1.022 and receives 1.006, 1.011, seeds 3003 and 3004 gave 1.020, 1.035 and 1.008, 1.035, and seeds 4 and 5 gave 1.046, 1.064 and 1.022, 1.039.

- **Packets that a recipient's own queue drops** take 8 to 15% more of the relays' uplink than its pieces need. Smaller windows freed 3 to 5 points of it, and cost the recipients more than the senders gained.
- **Senders** lose about 9 s of 1,800 to the parity of their last rows. A builder is reckoned at half of its uplink, so 22 s a row at 50 Mbit/s, though its downlink is four times as fast. Below 39 Mbit/s no relay builds at all.
- **A relay that leaves** at such a load once had the senders put 977 pieces again within 40 s (seed 2, before flows through a lost middle relay were closed quickly).

**Hole punching** was modelled in a private build, by letting 70% of the recipients be called back. On seed 2 at a load of 2, sends went from 1.030, 1.039 to 1.017, 1.023, and receives from 1.015, 1.024 to 1.007, 1.008.
Reachable uplinks fell from 96% busy to 89%, and the others rose from 65% to 86%. (In that run senders also got no more flows when blind.) So it would help, by evening out what the bound takes as even, but would not alone bring sends to 1.015. It was not built.

**`fleet-1000`** gained for senders (seed 1, with A alone: p99 at 20 s from 3.71 to 2.53). Its recipients of one to five minutes went from 1.15 to 1.06 on that seed, but later code gave 1.16 and 1.18 on seeds 3001 and 3002, so that gain is not shown.
Its slowest reachable relays are 80% busy and its fastest 60%, since among many relays a fast link earns no more lots. In the rush its outbound-only uplinks are 2 to 15% busy.

**`jam-fast` became worse meanwhile.** On seed 3001 the senders' median was 1.29 at commit f07f771, 1.73 at 1f7a78e, 1.53 at 6504408 and 1.68 at 5c61004, one run each.
That workload has no outbound-only relay, so the changes here that came before 1f7a78e don't act in it. The cause is not found.

## A week's repair

`batonlab sim --outbound 0.5` now has outbound-only relays, which a reachable mender takes from first if they have a quarter of the best reachable holder's link. These are 60 hours of 100 deliveries (`--coarse 32 --tick 2m --outages=false`, seed 1).

| Sources | Share of repair on reachable uplinks | Stored on outbound-only relays |
|---|---|---|
| Any holder, as in commit 2609d00 | 67.7% | 41% |
| Outbound-only ones first | 58.7% | 40% |
| That, and repair also deals them evenly | 56.3% | 44% |

**Half of 67.7% can't be had** while those relays store over a third: each byte that one stores must come over a reachable uplink. Most of the other 12 points are holders that are too slow to be waited for.
Waiting for those would lengthen repair, so I left it.

## Two wrong beliefs

- **Waiting deliveries were thought to be cheap enough.** Plain probes of tiny deliveries had been dropped, and nobody had measured the rest. On real processes 100 of 1 kB still cost each of 12 relays 2.1 GB a day.
  By arithmetic that is the audits: eight keepers each fetch a slice from each holder every ten minutes, and such a package is padded to about 15 kB a lot. The goal of 0.3 needs each keeper to audit it only every 70 minutes,
  or the keepers to take turns. Either changes how soon damage to small lots is found, and was not tried.
- **`small-overload` was thought to be near its bound.** `batonlab seeded` now works that out second by second. Seeds 1 and 2 reach 0.57 of it, and 0.61 once slow relays get their part. The last code gives them 0.54, and fresh seeds 0.49, so that gain may be chance. Nothing else here moved it; [overload](overload.md) has the designs that were tried.

One change of placement also showed that the model's recipient never heard that a relay was silent, and so called a piece lost where the real one waits (`random-homes`, seed 2). The model now tells it.
