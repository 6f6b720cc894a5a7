# Adding a link's owner to a team exited 1, though it took effect
- Rows: none (made by the mend of A15)
- Scripts: none
- Tests: TestALinksOwnerCanBeAddedToATeam
- State: mended
- Cost: none

**Found by** seed 346128512 of `whohas`.

**How it showed.** `add --to-any` said that another command had named a member for another house, when that member had used a link.

**Cause.** The check after the write took the person's first line, which was the link's.

**Fix.** It takes the line that it has named.
