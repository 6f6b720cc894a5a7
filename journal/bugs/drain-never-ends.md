# A drain never ended on a slow link, or with one holder out of its reach
- Rows: new
- Scripts: none
- Tests: TestADrainEndsOnAPoorLine
- State: mended
- Cost: a new call between relays. Among keepers that are not upgraded, or if a holder answers and gives no proof, a drain takes the keepers' word after 15 minutes

Found by a model that tested drains. The relay said that lots lacked other holders, while `custody` said `safe`.

Its 16 audits at a time had 3 s each, and at 500 kbit/s all missed that. Their time now grows with the drain's age, up to a minute.

With one link cut, the keepers counted the holder and ordered nothing, and a mender would have found an order needless too. The first fix took their word, if the record nodes list that holder and all keepers that answer have named it for as long as their audits take.

That is 15 minutes, and the script was given faster timers to pass, which hid the wait. It has its true timers again. The drain now sends its audit through a keeper and checks the proof itself, and ends within 21 s.

By reading, the same tester doubts that a relay with thousands of lots finds a round in which churn has left none short. That was not shown. Counting a lot that was once whole would let a drain end with the last copy.
