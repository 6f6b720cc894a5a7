# Promises are conditions of placement

Placement was tuned on even networks, where a small cost is enough to spread a lot. On uneven ones [one region got all copies](bugs/region-with-the-better-relays.md). A model did this work. Chances are computed from real placements.

## What was tried

| Option | Result |
|---|---|
| Repair's cost of 2,000 for the last copy of an upload too (the prototype) | The script passes. But a relay's cost grows with its slowness without bound, the hours and the third are left, and the upload replaces a slow holder with a fast one at home |
| Larger constants | Dropped on paper. Repair's tuned order of costs would change |
| **A set of unmet conditions that is compared before the cost** | Taken. Where no condition is open, or none can be met, a pick goes by cost as before |

A condition is asked for only once the lot's remaining picks are all needed. So even networks place much as before.

## The pick is not enough

The wrong guess was that a good pick gives a good handoff. An upload races its holders, and three rules each moved lots back into the fast region:

1. A late holder's spare saw the lot as spread, and went home. Spares now ignore the holders that they stand in for.
2. Relays that are behind got no new lots. They now get those that no other relay keeps out of one region.
3. A lot was done when any three had signed. It now waits for the one holder outside.

The first version waited while that *copy* gained rows. With two slow relays among eight, 11 of 48 lots still ended in one region, since a slow relay fills its lots in turn. It now waits while the *relay* gains rows of any lot, and no lot does.
Relays that never finish can't hold a send for ever: after four further holders a lot takes any relay, and the sender is warned.

A second model then found two faults of this wait on real programs. One slow server beside three in an office held every send (113 s against 17), although no promise covers a region with three quarters of the relays. And relays of 200 kbit/s were waited for and then dropped, since a row took them over 10 s. The wait is now only for a promised region, and allows for the relay's declared line (`TestOnlyAPromisedRegionIsWorthAWaitForVerySlowRelays`). The first send then took 3 s, and the second 223 s with no lot left at home. Only the script `very-slow-region-is-dropped` shows the second fault, since the model feeds a slow holder at full speed.

## A third of the relays

These are chances in 10,000 that a third takes a package of 16+5, over 150,000 draws. A third of the relays have 17 times the disk and 5 times the line.

| Relays | 9 | 12 | 18 | 24 | 30 | 45 | 70 | 500 |
|---|---|---|---|---|---|---|---|---|
| By cost | 120 | 21 | 36 | 28 | 23 | 12 | 0 | 0.3 |
| At most an even share | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.3 |
| At most one lot more | 0 | 0 | 0 | 0 | 0 | 0.1 | 0 | 0.3 |

With a sixth fast and half 50 times slower, one lot more gave 0.7 among 30, and 1.3 for 50+9 among 120. The rule taken is one and a half even shares, rounded down, which still passes over the slowest third. 64+6 bore its tenth in every such network without a rule, and 80+16 its third.

A condition on the chance itself was dropped on paper: a pick would need a million draws, and would fit itself to them.

## Saying what is not borne

The check draws 16,384 fixed thirds, 64 at a time in the bits of a word. It speaks from 12 fatal draws on. So it is silent at the promised chance, and nearly sure to speak at ten times that. Between them it may miss.

## Left open

- A volunteer's share does not grow with its relays. If one runs all 12 relays outside a region of 12, 8 of 21 lots stay in that region. Raising the share would help colluders, so the sender is told.
- Keepers mend regions, but add no copy for the hours or the third. Repair's picks keep to the hours, and have no limit of even shares.
