# A send exited 0, or said "safe", with fewer than k copies
- Rows: A17, C2, K3
- Scripts: rerun-safe-after-two-sleeps, safe-said-late-with-expires
- Tests: TestARepeatedSendMakesGoodWhatTheRelaysHaveLost, TestARepeatedSendMeetsTheEndOfItsDelivery, TestARepeatedSendSaysSafeOnlyOfAllItsCopies, TestASendThatIsHeldUpAfterItsRollCallCountsAgain
- State: mended
- Cost: a rerun that finds a copy missing reads the whole source, and waits while no relay can take the copy

Models that tested custody, the guards and the journal's open rows found it, in four forms.

- A rerun took `short` for done. Now any verdict but `safe` leads to an upload of what is missing, also `unknown`. A resumed delivery whose files are gone waits for repair, and says so.
  That also ends the rerun that waited for the holders of a delivery which had just been released: it took their `unknown` for silence.
- A count allowed older answers after a slow one, and took a pause for slowness. Now pauses are timed apart, and never lengthen what is allowed.
- The command read the record after its last look at the holders, only to print a date. The date is now read with the certificate.
- After the roll call a send syncs its journal, its memo and its label. A pause there left "safe" standing on old receipts, which would explain the 3 tries in 192 of K3. A test that holds the send up there shows it.
  A result now carries the time at which its oldest receipt lapses, and the send counts again if that has passed when all is saved.

The checker of the fault runs allowed a repeated send to end short. It no longer does.

What remains cannot be removed: a holder can die, or the program be paused, between the last check and the printed line. And where holders must take turns on few connections, the first one's receipt is as old as a pass takes.
