# Verdicts took a signature for a source, and silence for a loss
- Rows: B1, B2, K4
- Scripts: stalled-disks-called-safe, keeper-hides-danger, one-damaged-lot-called-safe
- Tests: TestASenderOnASlowLineHearsSixtyHolders, TestOnlyEvidenceMakesADeliveryLost, TestAUsersQuestionFindsDamageInAnyRow, TestAKeeperReportsNoLossUntilItHasHeardEveryRelay, TestAHolderThatServesNobodyIsNoCopy, TestLyingKeepersHideNothingFromTheOperator, TestAHolderCannotWithdrawUntilItIsAskedForALotThatItHas, TestAHolderThatDisownsOneAuditedLotMustProveMore, TestLiarsWhoPoseAsOldRelaysHideNoLoss, TestEveryVerdictSaysWhatWasCheckedAndWhen, TestDamageThatAQuestionMissesIsYoungerThanTheReadThatItNames, TestTheOnlyHolderIsNotSafeOnceItHasRefusedARecipient, TestSoundHoldersRaiseNoAlarm, TestCustodyGivesAVerdictThoughTheRecordCameLate, TestNewKeepersThatReachNoHolderReportNoLoss, TestASilentHolderAmongManyNewRelaysIsNoLoss, TestARelayThatAnswersOnlyRecordNodesHidesNoLoss, TestWhatCannotBeReceivedIsSoonNotCalledSafe, TestARestrictedDeliveryOnClosedPortsIsNotSaidToBeReceivable
- State: mended: a verdict says what was checked and when. What no query can know is a stated limit
- Cost: each audit takes one more handshake; each record node makes 15 calls for each delivery every two minutes; one silent relay makes a loss `unknown`, and so do relays of da7122e for the operator

Found by models that tested custody, the record and the documented limits.

`status` said `safe` for nine minutes after every disk was gone, since it took the word of any one keeper, and keepers probe small holders every ten minutes. A holder that would serve no user still passed a user's audit.
The other way round, silence was taken for danger, and for a loss where the silent relay had dropped out of a lot's window, or had never reached a new keeper. On a slow link all audits ran at once, and all were late.

- A holder counts on the keepers' word only if all that answer agree, and a sample of such holders bears them out. The others must prove a piece.
- A relay reads its disk when a user asks, and refuses if it would not serve that user, or if its reads hang.
- Keepers probe a holder at once when it stops offering room, as it does for a missing or hanging disk.
- Any silent relay may hold any lot. A keeper asks every relay before it reports a loss.
- Audits go through a window that grows while answers are quick or the link is idle.

Auditing every holder for each `status` was the first plan. A proof is about 28 KB, so 384 holders would take 40 s at 2 Mbit/s.
The first spot check let a second asker pass while the first one's read hung; the script said "right" to that, and is now stricter.

## What was left after that

Each of these was shown on real processes, but for the last.

| Bug | Cause | Fix |
|---|---|---|
| One bad row in seven lots of 600 MB was `safe` in every view | A question had one lot read, and 8 MiB of it at most | The holder goes on through all its lots for as long as the asker repeats the question, up to 4 s |
| A holder that served nobody counted for ever | Audits and pieces take different paths | An audit ends with a download of a kilobyte of its slice. Users, keepers, menders and drains all do that, or a mender would call the keeper's order needless |
| Lying keepers hid a loss from the operator, and any relay could invent one | The figures were sums of the relays' reports | The record nodes take the users' census, now `remote/census`. The keepers' reports only hasten it |
| A holder could disown each audited lot until it was asked for one that it had, and the rest then counted | One proof was enough | After disowning one, it must pass eight audits at once. The roll call had the same hole |

A model that ran faults also saw `custody` exit 75 when its time ended among silent holders, which the longer look made likelier. It now gives the verdict that it has.

A tester showed that the record nodes' census broke the upgrade: old relays refuse it, so every delivery was `unknown`. Where refusals explain that, the keepers' figures now stand in, as they do until a node that has restarted has looked. It takes k refusing holders to explain a loss, so k liars who pose as old, with the first two keepers among them, could still hide one. Commit aec702da has since deleted that fallback.

Asking all eight keepers for their verdicts would have been cheaper, but eight liars would still hide a loss, and a small network has only three.
A user asks everyone once a delivery is endangered. By arithmetic, churn keeps some lot of most 8 TB deliveries so, and a record node would make 600,000 calls a pass. So among many relays it does that only for a loss.
Reading on in the background, or letting a repeated `send` wait for the whole reading, was dropped on paper: a few polling watches would keep every disk busy, and one liar could hold the send for ever.

`one-damaged-lot-called-safe` once said `safe` on a busy machine. A test with a stalled read showed a cause: the holder took one stall for its disk's pace, and gave up after a single row.
It now judges the pace only after 8 MiB, and without its slowest row. A user who gave up on a stalled follow-up also kept the holder's first answer, and now asks again within the same 4 s. So a slow holder uses those up more often.

## What can't be mended

The verdict now [says so](../what-was-checked.md). That page also tells why the reading on and the keepers' stand-in figures were deleted.

A flipped bit shows only when its piece is read. A holder of 6 TB among 384 has 51 GB, which takes a disk five minutes, and a query has 15 s. A verdict that waits no longer must either count unread copies, or never say `safe` of a large delivery.
So the scrub finds those.

A relay knows how much it is asked for. It can serve every probe and refuse a download, or turn a moment after any check, and until then it acts just as an honest one does. It is one of the k-1 holders that a delivery can lose.
For that reason the roll call downloads nothing: a liar would only begin after it. Likewise, only fetching every piece shows that a holder has kept them all. It can't know which will be audited, and keepers go through its lots in turn.
