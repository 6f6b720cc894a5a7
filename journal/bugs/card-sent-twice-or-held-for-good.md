# A card went twice, stayed held, or lost its place
- Rows: E1 and part of D4 of the list at bb3da490
- Scripts: two-autosends-send-a-card-twice, card-loses-its-place-in-the-waiting-line
- Tests: TestAnUploadEndsWhenItsCardIsRenamed, TestAHoldEndsWithItsCause, TestTheNextCardNeedsAMarkerOfItsOwn, TestACardThatWentByHandWithOtherOptionsIsHeld, TestEachCardThatFailsUnderOneNameHasAnEvent, TestACardInTheWaitingLineIsOfferedAgainAtOnce
- State: mended. A card in line can still lose its place to the first try of a new card, and a correction at each try
- Cost: a held card is scanned every five minutes. A card that is renamed during its upload starts anew

Models found these as testers. [The five rules](../five-rules-for-cards.md) end most of them.

| What happened | Cause | Fix |
|---|---|---|
| Two runs sent one card through a bind mount | the lock went by the path | a lock by the folder's inode and birth time, where the drive keeps those |
| A renamed card left its upload | only the present name's note was read | an upload whose card is gone is cancelled |
| A new pattern and a rename sent a card twice | two tests for "has this delivery" | one |
| A mended card stayed held | only three reasons were judged again | all are |
| A marker in an excluded folder was never seen | the walk did not enter it | it does, along the marker's path |
| A card that went by hand failed with 2 | that refusal was no hold | it is one |
| The second failure under a name had no event | both had one id | the stamp is in the id |
| A card lost its place in the waiting line | it rested for longer than a place is kept | it does not rest, and keeps its rank |

Letting the card in line keep the turn outright would keep its place. But one card that is too large for now would then stop all others.
