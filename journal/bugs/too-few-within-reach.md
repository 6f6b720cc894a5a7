# A send behind a firewall uploaded everything, and then waited with a false reason
- Rows: C3
- Scripts: none
- Tests: TestASendThatReachesTooFewVolunteersSaysSoBeforeItUploads, TestNothingIsPutWhileTooFewVolunteersAreWithinReach
- State: mended
- Cost: the first piece waits until the quickest third or so of the holders have shaken hands

Found by a model that tested the documented limits. The sender reached 10 of 40 volunteers, whose shares could not hold three copies. It uploaded 100%, and said that relays were full.

A larger share would help colluders, so the send has to wait. It puts no piece until enough volunteers have answered to hold all copies within their shares, with k-1 to spare, or until all the holders that it picked have. If too many are down it says how many it reaches and needs, and goes on when more answer.
An upload that relays already hold a part of begins at once, and stops when a lot finds no holder for that reason.

**The first fix** had only that stop. It uploaded for a second or so, and one CI run in four saw 11% where the script allows 10%.
