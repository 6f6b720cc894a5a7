# A link in other capitals outlived its house's revocation
- Rows: B3, and part of A11 of the list at bb3da490
- Scripts: none; `revoke-leaves-a-link-in-other-capitals`, `correction-goes-to-whom-it-says-it-is-not-for` and `revoked-double-drops-the-house-from-a-correction` showed it
- Tests: TestAHousesNameInOtherCapitalsIsThatHouse, TestARevokedLinkIsNotTakenForTheContactOfThatName
- State: mended
- Cost: two houses of one delivery, and two upload links, can no longer differ only in capitals

A model found it while it played a studio's week from the manual. `add --to-link "Rome lab"` made a second link beside "Rome Lab", with no passphrase, and `revoke --to "Rome Lab"` left it alive. Revoking such a double dropped the real house from the next version.

**Cause.** The rules for versions compared names without capitals. `add`, `revoke` and `request` compared them exactly. There were three comparisons in all: `==`, `EqualFold` and `ToLower`.

**Fix.** `series.SameHouse` is the only comparison. `add` first respells each name as the delivery has it, `revoke` takes every spelling and the contacts of that name, and one command's doubles are merged. A message says "the link or team bob" if a contact is called bob too.

**Not taken.** Deriving a link's key from the folded name would need no respelling, but would change the key of every link that has been issued. Refusing the second spelling is as safe, but the user wanted to see the link again, and the manual says that capitals don't matter.

A tester of the fix noted that `revoke --to Bob` now also ends the contact bob beside the link Bob. That is meant, and the manual says so: revoking too much is undone with `add`, and `--to-link` names only the link.

A delivery of bb3da490 may have both spellings. `add` then shows the one that was typed, and `revoke` ends both.
