# A correction was certified on the receipts of dead relays
- Rows: new
- Scripts: correction-is-certified-on-old-receipts
- Tests: TestLotsThatAreLostDuringTheWaitForALenderAreReplacedBeforeTheCertificate
- State: mended
- Cost: one more roll call when the checks at the handoff take over ten seconds

Found by a model that tested the fix in handoff-rested-on-old-checks.md, which caused it. Holders of a correction's own lots died while it waited for its lender. It became `in_custody` all the same, and nobody could receive it if the send was stopped then.

That fix had moved the wait for the lender behind the roll call. So it made one check fresh by letting the other grow old. A slow last scan of a plain send had the same effect.

Now checks that outlast a receipt's life send the upload back for a new roll call, which replaces lost copies. If that comes soon, the slow checks are not repeated.

Two simpler rules failed on paper. Checking before the roll call brings the first bug back. Demanding that both are ten seconds young never ends for a folder whose scan takes longer. So the limit doubles at each return, and a send that is sent back several times accepts older receipts for its certificate. "Safe to go offline" still needs fresh ones.
