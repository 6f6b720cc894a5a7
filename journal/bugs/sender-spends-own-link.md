# A sender could use up its own link
- Rows: P9
- Scripts: none
- Tests: TestASendersPageCatchesSlips/the_sender's_own_link
- State: mended
- Cost: none

A model that tested the page found it; `receive LINK` did the same. The house then showed as signed, and was locked out. Using a link now reads the record first, and refuses
the delivery's sender while the link is unused. The page also makes sure first that it can write to the folder, as `receive` does.
