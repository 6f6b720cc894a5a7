# Showing the rules against strangers at scale

The problem: the rules against hostile members were argued, and tested on a dozen processes. Whether 1% of 2,000 volunteers can wear a
delivery down in a week, or block everyone, shows only at that size. `docs/simulation.md` has the current figures and describes the tactics.

## What to run

The simulator had its own imitation of the keepers, which no lie could reach. It now drives `repair.Duty`.

| Option | |
|---|---|
| Eight duties for each delivery | Faithful, and there as `--keepers 8`. Ten hours of the peak under an outage took 57 minutes of CPU, at a 32nd of the lots. |
| **One duty, and seven keepers that let their turns pass** | Chosen as the default. It is a real configuration, and worse than any that 1% can bring about. |
| One duty with shorter turns, standing for all | Rejected on paper: an imitation again. |
| A smaller network, or smaller packages | Dividing every size by 16 saved only three quarters, since small packages get small lots. Larger pieces (`--coarse`) save it all. |

The duty cost 200 µs a repair, most of it walking a stripe's 210 holders for each piece of news, and liars multiplied that. It now keeps each lot's
copies. A calm virtual hour of 6 TB went from 0.87 to 0.34 s. A week under attack still takes 6 minutes, so 100 seeds are 10 hours of CPU. Nine were run.
The hundred are run without keepers, on the count alone. That mode also found the causes below within seconds.

## Before

The old rules, at commit `84da033`, or `75cfa9e` for coarse runs.

| Attack | Result |
|---|---|
| `hoard`, 500 GB | lost in 3 of 3 seeds, after 29 to 35 hours |
| `stall`, 500 GB | lost in 3 of 3, after 9 to 11 hours; not one copy was made |
| `boast,withhold`, 500 GB | up to 5 lots of a stripe without an honest copy |
| All four, 6 TB | lost in 3 of 3, within three hours of the handoff |
| Colluders declare full disks, or a backlog | honest senders got 0% of their load |
| Users pad, squat or fill, for 12 hours | 22%, 16% and 43% |
| Users reserve every slot, or colluders pester, for 12 hours | 8%, and 188 deliveries lost. The relay's old limits were not pure code, so these two ran against a model of them. |
| Half of the relays away from 6 TB | 151 neglected lots; none with 30% away |
| Half away from the peak, with real lots | 12,273 neglected lots of 2 million |

## What won against the new rules

| Attack | How it won | Change | After |
|---|---|---|---|
| `boast,shirk` on 6 TB | The first seed to finish was lost at hour 120. A relay that turned a lot down stayed the cheapest pick, and its signed placements stood. Colluders owned up to 6 lots of a stripe in 8 seeds. | A lot that was turned down costs as a held one. | up to 4 in 24 seeds |
| `boast` on 2 GB | A small package's pool has two lots on each relay, so no pick is flawless, and a boaster took six. They owned 7 lots in 3 of 100 seeds. | No pace above the median's in an upload, and a weight of 2 medians at most. | up to 2 in 200 seeds |
| `reserve` | Lots of 4 MiB pieces and 16 copies let three users reserve 450 GB on every relay, sending nothing. Repair made 1,574 copies in an hour, where 11,000 were due. | An invite's unsigned bytes on a relay are bounded, and a quota pays for 3.5 copies at most. | 22 GB each |
| 30% away from the peak | Keepers rebuilt every lot whose holders were away. Repair moved 2.0 PB for 0.7 PB of copies, and 3 deliveries were lost. | In a stripe with more short lots than parity, copies come first, until half of the parity is gone. | none lost; neglected lots fell from 3,377 to 1,805 |

For the small package we also tried a pace of 1 with a weight of 4, and 2 with 2. Both let the colluders own 3 lots in 2 of 200 seeds.
The cost of the chosen caps to senders' speed on large networks was not measured.

The real sender signs one placement for a relay's current lots, so `shirk`, which keeps all that were ever signed, is stronger than a real relay
can be. The rule was changed all the same: it should not depend on how a sender treats a refusal.

## What still wins

**All blocking tactics together lose deliveries after 83 hours.** Before rebuilds were put behind copies, a week with lots 32 times too large lost 123. We saw three causes, and did not tell their parts apart:

- Admission believes a volunteer's size up to that of the one 2% from the top. Where some volunteers run ten relays, that is ten relays' worth, and twenty boasts
  also move that mark up. The limit rose by a tenth.
- A relay sees only itself, so a sender can upload ten times what it was admitted for. Its link is the only bound.
- A relay refuses routine repair while two minutes of its link are queued. Twenty volunteers with one slowly fed lot each are enough for that at 300 Mbit/s.
  Alone, `trickle` nearly trebles the backlog within eight hours.

The end is always the same: late repair leaves lots with no copy, each rebuild costs 64 copies, and that makes repair later. Lots that lose their last copy go with the square of the delay,
so one keeper and coarse lots exaggerate it.

**A wide outage at the peak load neglects lots.** With eight keepers and lots 32 times too large it was 388 of 67,000 in eight hours, so the lone keeper is not the whole cause. Not tried:
ordering only one urgent copy for a lot with one holder, and serving the newest such lots first, since theirs are the holders that will not return.

## Wrong guesses

- That the large delivery is the hard case. It has the most stripes, but a small one gives each relay more of a stripe.
- That half of the relays away is worse than 30%. With half, few stripes can be rebuilt, so links are left for copies.
- That rebuilds are too rare to matter for load.
- That coarse lots only cost precision. A roll call never ends with them, since some holder leaves while the last lots are replaced.
- That the window would cost repair traffic, as newcomers push copies out. A calm week of 6 TB moved 172.3 TB under the old rule, and 171.6 TB under the new.

Falling silent together (`blink`) is run only in the small test. Colluders with several relays each, and a sender who aims its lots at another delivery's windows, were not tried.
