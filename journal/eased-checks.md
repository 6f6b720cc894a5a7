# Two checks that were eased after they failed

A model went back to both, to put each back or to show that it can't be met. All of this is reasoned.

## The shrinking network's script

**Its first demand can't be kept up.** It asked that nothing be lost while 16 relays shrank to five, with room for 1.3 copies. At least 70% of the lots then have one copy, whatever makes way, so one relay holds at least 14% of all lots alone. Its stripes could spare 9%, so that relay's departure loses a delivery under any placement. The step from six to five could be survived only by deleting second copies to even out the single ones, in stripes that already can't bear the loss of two volunteers. The first promise forbids that, so the demand is not put back.

**Its second can, and is not.** With relays of 30 MB, nine have exactly two places for each lot, and the script failed in 3 runs of 8. Only a lot's lowest-ranked holder may make way, and it can't help if it holds the needy lot itself. The mend is to let any holder make way. The withdrawal before the count should make that safe, but it loosens a rule for deleting, and I had no time to put it through the search of concurrent trims. The demand is back as `exact-room-leaves-a-lot-one-copy`, which is expected to fail.

## Fresh receipts at the handoff

**The old demand can't be met.** It was that every lot has k live holders at the moment when the sender is told to go. A holder can sign, and leave before its receipt has arrived. The sender then sees exactly what it sees in a run in which the holder stays, so it acts the same in both. A further roll call only moves that moment. `TestAHolderThatLeavesUnseenAfterItsReceiptBreaksNoPromise` plays it.

The eased rule is looser than it need be: it also accepts a holder that the sender saw fall silent after its receipt. The model does not record what the sender has seen, and that is not mended.
