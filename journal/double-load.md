# Twice the load: one reboot tips the network over

## The problem

On seeds 9201 to 9203, `long-double` had worst sends of 1.051, 1.029 and 1.053 against a goal of 1.015, and worst receives of 1.050, 1.027 and 1.029 against 1.01.
Since [slow relays lose all their lots](slow-relays.md), a send also moved 18 to 39 copies away from sound relays.

All figures are modelled, from one run each. I traced and tuned on seed 9201, and did not tune on 9203. **The goals are still missed.**

## The bound

The 48 reachable relays have 1,350 Mbit/s of uplink. They must carry 810 to recipients and 254 to pass each piece on once, which is 79%. Outbound-only relays can give the third copies and the builders' inputs.

| What else could bind | Result |
|---|---|
| Each relay has only some lots | I took the true holders of the crowd's stripes and of each send's first stripe, and solved for the best split. The busiest relay needs 79, 80 and 79% of its uplink on the three seeds |
| Regions | They have 250 to 675 Mbit/s each. The model has no limit between regions, so they add delay and no bound |
| Relays that leave for good | They take 38 to 63 Mbit/s away, so the need rises to 81 to 83% |
| TCP's acks | About 17 Mbit/s, or one point more |

So the goal is within the links' bound, with about 15% left for repair and waste. `long` reaches 1.012 and 1.005, so a send may lose only 5 s more here, and a receive 9 s.

## Where the seconds went

I counted the bytes between each kind of node every 50 s, and printed every hold-up and spare. For 1,550 s, seed 9201 was well: the eight senders put no parity of their own. Then it collapsed, and was no better when I stopped at 1,850 s.

| Mbit/s on seed 9201 | Needed | At 1,000 s | At 1,750 s |
|---|---|---|---|
| Recipients get | 810 | 810 | 773 |
| Recipients' full links drop | 0 | about 100 | 17 |
| Reachable relays give each other | 0 | about 40 | 298 |
| Outbound-only relays give | about 480 | about 470 | 158 |
| The usual wait for a row, s | | 6 | 35 |

1. At 1,522 s an outbound-only relay of 50 Mbit/s rebooted. It lost the 50 or so lots that it was filling, and only reachable relays had their rows.
2. When it came back, the senders still believed its old rows. **They dismissed at least 29 of its 43 replacements**, and the copying began again.
3. **A holder that begins with no rows was far behind by definition.** So the rebooted relay lost all its lots, and then so did the spares. One sound relay lost 12 lots for two that it had just been given, though it was within two rows on the others. These are the needless moves.
4. **Busy reachable relays then stay busy.** A row is slow to reach its outbound-only holder, so after 3 s the builder takes it from the reachable one, and after 6 s the third holder does too. That triples the work that a piece makes for reachable relays.
5. Once rows take that long, senders put their own parity and feed holders. That is the 40 s of parity and most of the extra bytes of the worst sends. Recipients lose up to 7% of their rate meanwhile.

## Each change

To bring that moment forward, I cut the same three relays off early and rebooted the fourth at 560 s. The figures are at 750 s.

| Rules | Reachable relays give each other, Mbit/s | Usual wait, s |
|---|---|---|
| Old rows count only once their holder has answered, and a new holder is judged on the rows sent since it began | 211 | 15 |
| **Catching up:** that, and a restarted holder counts as new | 156 | 11 |
| Catching up, and **patient builders**, which wait two usual waits for an outbound-only holder | 54 | 7 |
| The first row, and **short windows**: among busy holders a download's flow owes one round trip and 200 ms, not three | 55 | 7 |
| The first row with both | 34 | 5 |

| In the quiet part of seed 9201, Mbit/s | Recipients get | Their links drop |
|---|---|---|
| Before | 810 | 89 to 107 |
| Two round trips and 100 ms (one sample, just after the last start) | 805 | 72 |
| No further flows among busy holders | 798 to 804 | 39 to 46 |
| **Short windows** | 807 to 809 | 33 to 55 |

One crowd at 1 Gbit/s among relays that are 60% busy (seed 9101, 20 s) has a worst stretch of 1.005 with short windows and without. Relays send 1.07 bytes for each that is kept, not 1.09.
The cost is 9% more steps in the model, since spans are shorter. I did not measure real CPU.

I first shortened the windows in proportion to how busy the holders seem, and the runs of whole workloads on this page have that form. A test among idle holders then kept 25 flows where it allows 20. So the rule now applies only once the holders count as busy.

## Where it stands

These first runs had catching up and short windows, but not patient builders. Seed 9202 was not run again.

| Seed 9203 | Before | After |
|---|---|---|
| Worst send; worst receive | 1.053; 1.029 | 1.018; 1.017 |
| Copies moved for each send | 34 | 1.0 |
| Parity built | 80% | 96% |
| The worst send's idle link, own parity and other bytes, s | 14, 46, 32 | 15, 5, 11 |
| The worst receive's idle link and other bytes, s | 45, 8 | 22, 10 |

**Seed 9201 still collapsed**, and I stopped it at about 1,900 s. By 1,850 s relays had lost their lots 8 times and not 33, but reachable relays gave each other up to 317 Mbit/s. So my early reboot is milder than the true one, and the moves are not what keeps the jam going.

With all three changes, `slow-holders` has 10 misses in 90 on seeds 1 to 3, for 12 before, and a worst overrun of 14 s for 19. `jam` on seed 9201 has a median overrun of 12.0 s, where three seeds had 11.6.
A `roomy-overload` send on seed 1001 drops 13.0 sound relays for 14.6, which may be chance.

## Fresh seeds, with all three changes

These runs have the engine of commit 79442053, which also [bounds a relay's connections](relay-connections.md). Nothing was tuned on these seeds.

| Seeds 9601, 9602 and 9603 | Worst send | Worst receive | Copies that a send moves away from sound relays | Parity built by relays |
|---|---|---|---|---|
| `long` | 1.011, 1.013, 1.012 | 1.005, 1.005, 1.006 | 23, 7, 14 | 98, 97, 97% |
| `long-double` | 1.032, 1.026, 1.076 | 1.024, 1.009, 1.062 | 0.1, 0.7, 49 | 97, 96, 77% |

The stretch of `long` has not changed. Its sends move more copies than those of `long-double` without a jam, and I did not trace why.
One seed in three of `long-double` still jams, and is worse than any of the earlier seeds. To learn whether the changes had caused that, I ran it without them. I also tried a longer wait for the third holder.

| `long-double`, seed 9603 | Sends: median, worst | Receives: median, worst | Copies moved | Parity built |
|---|---|---|---|---|
| Commit d004e836, without the three changes or the bounds on connections | 1.068, 1.091 | 1.037, 1.138 | 90 | 67% |
| **With them** | 1.057, 1.076 | 1.026, 1.062 | 49 | 77% |
| With them, and a third holder that waits up to 12 s for the outbound-only one, not 6 | 1.042, 1.054 | 1.022, 1.049 | 30 | 83% |

The longer wait eases the jam and does not end it. It was not kept, because it ran on this seed alone.
It would also delay the third copy whenever an outbound-only holder is slow, so `slow-holders` and `long` must be run with it first. The change is the upper bound of `wait` in `judgeHandoff`.

## What is left

- **The short windows of commit dfc30da7 were later taken out**, because they [slowed the slowest recipients of a crowd](crowds.md#a-later-check-on-fresh-seeds). Without them, at c636f4b3, the worst sends of seeds 9601 to 9603 are 1.042, 1.026 and 1.074 (with them 1.032, 1.026 and 1.076), and the worst receives 1.022, 1.007 and 1.039 (1.024, 1.009 and 1.062). So on fresh seeds they gained nothing clear. The worst sends of `long` went from 1.011, 1.013 and 1.012 to 1.012, 1.015 and 1.012.
- The third holder still waits only 6 s for the outbound-only one, however busy the relays are. That is the other half of the fourth step. A longer wait must stay within the sender's patience, which a relay does not know.
- The lots that a rebooted relay loses are all copied again at once, even when the send has many minutes left.
- The worst receives are all in the farthest region. I did not trace their idle seconds.
- `roomy-overload` has other causes. Of 1,106 further holders on seed 1001, 434 were for lots with a holder that was down, and 584 for lots with one that had lost all its lots. Those that I read had gained few rows or none for a minute or more, or were judged among a send's last lots, where no jam is assumed.
