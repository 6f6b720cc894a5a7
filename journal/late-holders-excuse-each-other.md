# Late holders that excused each other

After the rules for [crowds](crowds.md) and [slow holders](slow-holders.md) came in, a model that had written neither ran the seeded faults on fresh seeds. Two runs failed.

## A send stood still

`batonlab seeded random-harsh --seed 7210194` was one failure in 3,000 seeds. Commit b613c1b passed all of those.

Two holders of a lot had its only row, and withheld it. The three other relays were all late with it. Two rules then left a gap between them:

- A holder is not to blame for a row that another late one lacks too. So none of the three was replaced.
- The new rule does not feed a late holder a row that has once been passed on, because a spare helps more. So none of them was fed.

A holder that has gained nothing for a standstill is now always either blamed or fed. Feeding every late holder again would also have ended the wait, but the new rule exists to avoid that, so it was not tried.

## A scenario asked for too much

`batonlab seeded random-homes --seed 7200258` looked like a second hang, but b613c1b fails it too. The seed takes two of four open ports away for good, and [a send must then wait](../docs/design/custody.md#relays-without-an-open-port).

Drawing fewer lasting faults would have changed many seeds, and lost the receives that work with two ports. Instead, one port returns when a send has waited so for a minute. The send must then end without a rerun.

## Tests that had changed with the engine

| Change | Check | Verdict |
|---|---|---|
| Another relay leaves in `TestASendWantsNoCopyInPlaceOfOneThatHasLeft` | Its bug was planted again, and both forms failed on all 8 seeds. Without it the old form passes 60 seeds. | As strict |
| The test of a longer route used only downloads in runs | The old form, which does not count unread bytes, still passes. | Downloads without runs had lost their test. It now has both kinds. |
| The least number of flows among busy holders went from 45 to 40 | The rule now gives 41, and the bound among idle holders is still 30. | It still tells the two apart. |
| `random-homes` punches on odd seeds | The faults and the promises are the same. | As strict for each seed, but only half of the seeds now go without punches. |

## The runs after both mends

No promise was broken in 10,000 seeds of `random` from 7600001, 5,000 each of `random-harsh` and `random-passing` from 7500001, and 3,000 of `random-homes` (the first 300 of each thousand from 7700001).

One seed had suggested that `jam` was worse. On seeds 7301 to 7303, just before these mends, its sends had a median of 1.153 and a worst of 1.63, against 1.190 and 2.75 for b613c1b.
