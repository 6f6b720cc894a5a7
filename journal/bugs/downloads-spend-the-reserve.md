# Fast downloads spent the reserve for handing on
- Rows: A9 of the list at bb3da490
- Scripts: none
- Tests: TestTheLastOfAMonthlyLimit
- State: mended
- Cost: users are refused up to a second sooner

A model found it. Twenty recipients downloaded at once from a relay with a limit of 100 MB, which held the only copy. It went straight to rest, and the delivery was lost until the rest ended.

**Cause.** The relay judged its limit once a second. Until then, users' traffic could run up to the ceiling.

**Fix.** Each turn of a user is checked where it is granted. It is refused unless what is left beyond the reserve exceeds the users' bytes that are yet to be sent. Users still get the reserve once nobody takes the lots.

**Not taken.** Waking the judge when the traffic crosses the reserve would leave a race, and all turns that were granted by then.
