# A drive's hash list checked no card
- Rows: C9 of the list at bb3da490
- Scripts: none
- Tests: TestADrivesHistoryChecksItsCardsAndIsNoCard, TestHistories
- State: mended
- Cost: the drive's history is read once for each card. One that can't be read holds them all

A model found it by comparing baton with the ASC's tool. A history that sealed the whole drive was held as a card, and the damaged card beside it went. A reel that its day ignored held the day. Two more lists passed a damaged file: one whose chain lacked its newest manifest, and one with braces in an ignore pattern.

**Cause.** Lists were sought only from the card's top down, and each history was read alone. The chain was taken for complete, and the library for patterns reads braces as a choice.

**Fix.** `ascmhl` is no card, and counts for each card that it names. Both had to go together, or the damaged card would have exited 0. An outer history's patterns hold for all below it, manifests that the chain lacks are read last, and braces are plain characters. A card that went before the drive was sealed is not checked again.
