# A correction that expired before its send ended was called "replaced already"
- Rows: new
- Scripts: paused-correction-is-replaced-by-itself
- Tests: TestACorrectionThatIsPastItsExpiryCanBeSentAgain, TestACorrectionThatIsHandedOffEndsWellThoughNobodyIsLeft
- State: mended
- Cost: one query for the time, if a later version has an expiry

A model's independent checker met it twice, with `--expires 4s` and a lost quorum. The send exited with 2, and named its own delivery as the replacement.

A send starts anew once its delivery is past its expiry, even if the nodes have not released it yet. The check for later versions went only by the record's state, and so took that same delivery for live. Both now use one rule. It looked like a race, but any download under way keeps that state, and the test shows it with a plain rerun.

We had taken both of the checker's cases for expiries. The next model showed that one was not: the correction's only recipient had been revoked. After a pause the send counted its copies again, found one short, and passed over its own delivery as having "no recipient left". That is now no reason to give up a delivery that the send has handed off.
