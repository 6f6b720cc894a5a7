# Verdicts took a signature for a source, and silence for a loss
- Rows: B1, B2, K4
- Scripts: status-safe-long-after-loss, stalled-disks-called-safe, keeper-hides-danger, restricted-unreceivable-called-short, damaged-row-called-safe, stray-copy-called-lost, firewall-calls-it-endangered, new-keeper-reports-false-loss, deaf-relay-hides-loss, slow-link-rerun-never-ends
- Tests: TestOnlyEvidenceMakesADeliveryLost, TestAUsersQuestionFindsDamageInAnyRow, TestAKeeperReportsNoLossUntilItHasHeardEveryRelay
- State: partly: a few damaged pieces of a delivery over about 500 MB, and a holder that shows audited slices and serves nothing, are still found only by the scrub or a download; two lying keepers can hide a loss from the operator, though not from users
- Cost: a verdict asks up to 12 holders, each of which reads up to 8 MiB; one silent relay makes a loss `unknown`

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

## What can't be mended

Seven bad pieces of one row, in all three copies, ruin 6 TB. Only reading 20 TB finds them for sure, which no query can wait for, and the scrub does.
Likewise a relay can tell an audit from a download, so it can pass the one and refuse the other. It is then one of the k-1 holders that a delivery can lose.
A holder that keeps only some lots can't know which will be audited, and keepers go through all of them in turn.
