# `status` said `safe` though a holder was silent to recipients, or sent them wrong bytes
- Rows: C6, T2
- Scripts: none
- Tests: TestOnlyAHolderThatIsSilentForLongIsReported, TestTheOnlyHolderIsNotSafeOnceItHasSentWrongBytes, TestKeepersNameTheSameRefusersInWhateverOrderTheyHeard, TestAReportOfAHolderThatIsDownDoesNotOutlastItsReturn, TestFalseReportsOfRefusalsCostOneCopyOfALot
- State: mended
- Cost: a recipient whose firewall blocks one holder gets that holder's lots one more copy. A download that has seen wrong bytes may end a second later

Listed by a model that read the journal. A recipient reported only refusals, so a holder that passed audits could do anything else.

**Silence** is now reported too, whether the holder answers nothing or only pings. It counts only while some holder is heard, so that an outage of the recipient's own line accuses nobody. The first version reported a holder that had been away for one minute: it was next asked much later, and was judged before its bytes could arrive. The report now waits a further half minute for them.
A keeper ignores the report of a holder that it finds down too. Otherwise every reboot during a download would leave a small network `short` for an hour.

**Wrong bytes** are reported at once, since such a holder is hardly asked again. We first meant to report them all. But one bad sector would then cost a copy of all that holder's lots, so a holder that gives the lot up at the recipient's audit is not reported.

**Keepers that disagreed.** Each keeper named only the first reported holder of a lot. If they heard the reports in different orders, no holder had a majority, and the relay that was ordered to copy the lot declined. The test had been weakened to allow that. Keepers now name every holder whose report is in force, and the test wants exactly one more copy again.

Damage that nobody has read still shows only at the next scrub.

A model that tested the fix cut a recipient's line for 200 s, and sound holders were reported. Nothing was counted during the outage, but a silence that had begun before it spanned it. That time is now taken out, and a failure in it clears all holders (TestAnOutageOfAllHoldersAccusesNone).
