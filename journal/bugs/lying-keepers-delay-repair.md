# Keepers that lie delayed repair three times as long as before
- Rows: A13 of the list at bb3da490
- Scripts: none
- Tests: TestTheLastStandbyRepairsWhatSevenKeepersNeglect
- State: mended
- Cost: among 64 holders, a sixth more audits (reasoned); under 24 holders, none. A standby that is cut off from under a quarter of the holders may give needless orders

A model found it in the figures of [the standbys](../calm-keepers.md#standbys). Seven keepers name every holder and order nothing. These are the minutes until a fifth of 60 holders are replaced, on five seeds in the model.

| The holders | Eight that work | Two samples | Seven samples | And a quarter |
|---|---|---|---|---|
| leave, on a frozen roster | 24 to 35 | 34 to over 90 | 93 to 106 | 29 to 48 |
| lose their lots, or lie | 29 to 40 | 34 to 106 | 32 to 52 | 32 to 52 |
| stay listed, and silent | 30 to 38 | 48 to 123 | 103 to 128 | 39 to 66 |

The first two columns are the earlier figures.

**The wrong guess** was that samples alone were the cause. More of them made silence worse. A keeper that finds an eighth of the holders silent believes the working keepers for an hour, and the standby now found that eighth before its turn came.

**Fix.** A standby samples an eighth of the holders, from two to eight. It doubts itself only from a quarter on, as all keepers once did. The eighth was made for working keepers, which come first for a third of the lots.

**Left.** With over a quarter silent, liars still win that hour. The seven turns take 21 minutes.
