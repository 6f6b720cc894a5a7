# A slow send was slow to stop, and a resumed one misnamed its work
- Rows: P12
- Scripts: none
- Tests: TestASendThatWasStoppedGoesOn, TestAHolderThatAResumeHasFoundIsNoProgressUntilItAnswers, TestASlowSendGoesOnAtAnotherSpeed, TestStopOutranksANewLimitThatIsUnderWay, TestAResumedSendDoesNotShowAllAsUploadedAtOnce
- State: mended
- Cost: none

A model that tested the page found it: at a few kB/s, Resume or a new limit failed with "in use by send", which was the page's own process.

A connection that ends may still send its last small frames, until a deadline. But a write that waits for the speed limit does not see the socket's deadline, so the
send outlasted its three seconds, and was left behind with its lock, as if its share had hung. A stack dump showed that. Such a connection is now closed when its time is up.

A resumed send that had read all of its source had no lot in work while it asked the relays what they held. That passed for the end of the upload, and phases never go back.
The upload now ends only once every stripe has been opened.

The new browser test then found that Stop was lost while a run was ending for a new limit: a context keeps its first cause. The row now keeps the user's last word.

Another tester saw a resumed small send stand at 100%. A holder that a resume finds is taken to have every row until it answers, and the bar never goes back. It now counts a holder once that has answered.
