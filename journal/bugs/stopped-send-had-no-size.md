# A send that had only made its offer was listed as empty
- Rows: new
- Scripts: stopped-send-is-listed-as-empty, proof-of-a-stopped-send-is-empty
- Tests: TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer, TestAnEventGivesNoSizeThatIsUnknown
- State: mended
- Cost: in a proof, and in another home of the sender, such a delivery has no `bytes` in JSON, and 0 in Go

A model's independent checker found it, and [an earlier fix](unfinished-correction-misleads.md) had caused it. A bare offer may have the size of a correction's changes, so we showed no size for any. The text said `unknown`, but JSON said `bytes: 0`, and we had narrowed the manual to match.

The record can't tell the two kinds of offer apart, but the journal of the home that made the offer can, and it is saved first. That home now gives the true size. An offer by an upload link is never a correction. Any other home leaves the field out.

That first fix missed `proof`, `verify`, `report`, the edits' closing status, events, mail and the page, which each printed the field themselves. All commands that print a status now share one type that leaves an unknown size out, and Go has `Status.HasSize`.
A proof gives no size even in the sender's home, since it does not prove one.
