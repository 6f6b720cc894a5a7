# Rows that did not end in order

## The problem

On starved cores `TestRelaysBuildTheParity` failed in 11 of 72 runs: the sender put the parity itself. Two guesses were wrong, both about the rules for builders (see [fault testing](fault-testing.md)).

A log of each decision showed that builders were engaged for four rows of five, and then raced *while the row's data was still being put*. A log of each piece showed why.
In a send of 13 s, row 1 ended at 12.9 s. The send ran column by column: rows 1 to 4 of one lot, and then the next lot.

## The cause

A flow that has room turns to its peer's most urgent lot, and a lot with a begun piece came first. But a put is bound to one holder. For the lot's *other* holders the next piece was a later row, which they then began.
So a lot stayed "begun" until it had no rows left in memory. It takes few relays, so that each has many lots, and pieces that are longer than a window, as under `--limit`.
[Parity by relays](parity-by-relays.md) had seen the sign and blamed the number of flows.

Lots are now compared by the piece that this peer would take.

| Nine real sends on three shared cores | Row 1 ends at, s | Times the package |
|---|---|---|
| Before (27 sends) | 12.8 in the one that was logged | 1.037 to 1.097 |
| Wrong guess: flows skip pieces that enter better elsewhere. That rule deleted (27 sends) | 11.6 to 12.9 | 1.053 to 1.098 |
| A second look for any earlier row | not logged | 1.037 to 1.040 |
| Compared by the peer's own next piece | 5.3 to 6.6 | 1.037 to 1.039 |
| That, with the rule for better entries deleted (**kept**) | 5.1 to 6.2 | 1.037 to 1.039 |

The second look worked, but only hid the cause. The rule for better entries had been kept for fewer spare copies. Without it nine seeds of `send-healthy` moved 0.7 copies each against 1.4, so it went.
In the scheduler's rig, 190 of 350 pieces ended over a row behind another, and now at most five may: `TestRowsArePutInOrder`.

On the same cores the final build passed 27 of 27 runs, and 9 of 9 of `TestLyingBuilders/spoil`.
With twice as many networks on those cores, the sender no longer reaches its limit, and first answers take up to 12 s. It then puts the parity itself, as it should, and `TestLyingBuilders/spoil` failed in 4 of 18 runs for want of a builder.
