# Two houses learned of each other through a team's name
- Rows: B14
- Scripts: none
- Tests: TestATeamsNameShowsNoEarlierOrLaterHouse, TestAFormerTeammateSeesThatItWasDelivered, TestWhoseReceiptCountsAndWhoSeesIt
- State: mended
- Cost: none

**Found by** a model that tested access.

**How it showed.** A delivery went to the wrong house as a team. The sender revoked it, and gave the name to the right one. Each house then saw the other's names, ids and receipts.

**Cause.** A slice had everyone who had ever had the team's name.

**Fix.** A team's term ends when all its members are revoked, and a slice has only those who shared a term with its reader. Readers still accept a slice with all of them, since old proofs have those.

**Wrong guess.** A fellow first came with all its namings. If it was in the next house too, the reader saw that seat waiting without the teammate who had signed, and so `expired` of a delivered package. A tester found that; a slice now has only the namings of the reader's terms.

**Not taken.** Showing only those whose own memberships overlapped would hide from a new member that a revoked one has the files.
