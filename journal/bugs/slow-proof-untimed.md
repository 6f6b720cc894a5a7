# A holder that trickled its proofs was not timed
- Rows: none (a test that failed now and then)
- Scripts: none
- Tests: TestSlowProofsDoNotCountThoughTheyComeBeforeTheNewsOfTheSigning, TestASlowHolderCountsOnlyIfNoOtherRelayCanTakeItsLots, TestLyingHolders
- State: mended
- Cost: a slow receipt that comes before the news of its lots' signing is asked for again

`TestLyingHolders/trickle` once ended with two true copies on a busy machine. With three runs on one core it did so in 6 of 30, and a build that printed each receipt's times showed why.

A holder's time for its proofs begins when it says that it has signed. The liar's receipt overtook that news, so it owed nothing yet, and a proof that had taken seconds passed as prompt.
Such a receipt is now timed from the question. If that is too long it is asked for again, with no blame, since an honest holder may have spent the time filling its lots.

That was not all: 4 of 30 sends on busy cores still counted the liar. A slow holder gets twice as long each time that it is needed, and it was called so whenever a lot had no spare yet.
The spares went to the other liar, or waited for honest relays that were passed over as behind. A slow holder now gets no further lots, and after its second slow answer it is needed only if no relay at all can take the lot.

The first guess was that load raises the limit above the liar's 4 s. The limit stayed near 1 s.
