# Scattered damage that parity could bear was never healed
- Rows: A9
- Scripts: none
- Tests: TestScatteredDamageOnTheLastHolderIsRebuilt, TestDamagedLotsHealEachOther
- State: mended
- Cost: a damaged lot is read once more; a relay that can't heal from what the keepers know asks every relay, at most once a round for each delivery

Found by a model that tested custody. After two of three holders died, the third had one flipped bit in each of 36 lots, and at most three in a row. The delivery was `lost` for good, and a receive waited for ever.

A damaged lot was withdrawn from the relay's record, and that record was the only way to learn of a lot. Even the relay's own rebuilds left out its other damaged lots.

A relay now names its damaged lots beside its record, with the rows that are not known to be bad. That is a new optional field, outside the signed record, which older programs decode strictly.
Healers and recipients find such lots by asking every relay, and rebuilds take them as inputs. Keepers order nothing from them: once the holders have healed, ordinary repair goes on.

The rows are only the holder's word, so they turn `lost` into `unknown`, and not into `endangered`.
At first a relay looked for bad rows once in a round of healing. A delivery with one row ruined in every copy then stayed `unknown` for minutes, so it now looks before each lot.
