# On a slow link a sound holder was now and then called silent
- Rows: C2
- Scripts: none
- Tests: TestASenderOnASlowLineHearsSixtyHolders, TestOnlyAHolderThatIsSilentOnABusyLinkIsAskedAgain
- State: mended
- Cost: a holder that is silent while the link is busy takes twice the wait

The model that mended the rerun found it when it ran the script again. With audits already limited to what the link carries, `custody` at 2 Mbit/s still said `short` or `unknown` in 3 of 8 runs on a busy machine.

One to five holders missed their two seconds, most likely since their packets were lost among the others'. A holder that fails while the link is still busy is now asked once more. All 26 runs then said `safe`.
