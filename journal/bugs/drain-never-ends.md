# A drain never ended on a slow link, or with one holder out of its reach
- Rows: new
- Scripts: drain-never-ends
- Tests: its scripts
- State: mended
- Cost: a drain takes the keepers' word for a holder that it can't audit, after 15 minutes

Found by a model that tested drains. The relay said that lots lacked other holders, while `custody` said `safe`.

Its 16 audits at a time had 3 s each, and at 500 kbit/s all missed that. Their time now grows with the drain's age, up to a minute.

With one link cut, the keepers counted the holder and ordered nothing, and a mender would have found an order needless too. So only their word can end the wait. It counts if the record nodes list that holder, and all keepers that answer have named it for as long as their audits take.

By reading, the same tester doubts that a relay with thousands of lots finds a round in which churn has left none short. That was not shown. Counting a lot that was once whole would let a drain end with the last copy.
