# The data was deleted under a download that advanced
- Rows: A12
- Scripts: none
- Tests: TestNoOtherReceiveWithItsKeyEndsADownloadPastTheExpiry, TestADownloadKeepsTheDataWhenItsTermChanges, TestADownloadHoldsOffTheExpiryForABoundedTime, TestADownloadHoldsOffTheReleaseOfADeliveredOne, TestOneDownloadEndsNoOthersLease, TestAReceiptEndsNoOtherDownloadOfItsKey
- State: mended; [a lease](../lease.md) has since replaced the locks and marks that are described here
- Cost: A release can come 30 minutes after a download stops, however short the term, and always does once a key has received in two homes. Using a link takes one more round trip. A receipt after progress comes with one more statement.

**Found by** the models that tested the record and the known limits.

**How it showed.** A receive exited 3 in mid-download: after a second, mistyped receive of the same user, after the sender shortened the term, and when one who had signed opened a link with `--keep 0`.

**Cause.** The overtime rested on things that pass. It needed a recipient in the state `receiving`, which any `failed` ends. Its patience shrank with the term, while the recipient kept the pace that it began with.
And only `expired` had an overtime: a teammate's download, or a signer's second one, held off no `delivered` release.

**Fix.** The patience is fixed. Any progress of one who is neither revoked nor complete holds off both kinds of release. One who is complete signs step 20, which no release ever signed, and ends that with a step that verifies nothing.
It signs that before it claims a link, since the claim alone completes the delivery.

**Not taken.** A new field in `progress` would have made the record unreadable for older programs, which decode strictly. Counting all progress of a signer would delay every release, since a node often learns the last step with the receipt or after it.
A node keeps one time for all downloads, so a teammate who stopped long ago can add 30 minutes after another's download. A time for each would make every commit cost as much as there are recipients.

**The first fix was not whole.** A tester ran a second receive to its end beside a slow one. It signed the end, or the receipt, for both. A home's receives now share a lock: the last one signs the end, and an earlier one signs step 20 before its receipt.
Telling from the record whether another is running failed on paper, since a resumed receive looks the same and would delay every release.

The statement that passes the hold to the home's other receives was first given 10 s, while the receipt after it was tried without end. A tester lost it to a short outage. It is now tried as long.

**One key in two homes.** Progress now carries a mark of its home, in the last bytes of the subset root, which older programs take as any hash. A resumed receive has the same mark, and a copy of the home another.
A node that sees two marks of one key notes that for good, since one home's steps replace the other's. From then on only time ends a hold on that delivery.
The first try still failed the script: a receive of under half a second signs no progress, so its receipt came with no mark. It now signs one step first, if the key has any on record.
A tester then copied a home with its times to the same host name and path, and got the same mark. It now also rests on the lock's inode and, on Linux, on the boot. So a receive that is resumed after a reboot counts as another home's.
A receive of an older program has no mark, so it could end another home's hold, or lose its own. Both repeated with the program of da7122e. Nodes now take all unmarked downloads for one more home, so one that is resumed after an upgrade delays the release by 30 minutes.
That left an older program that signs with no progress, as for files that are there already. A marked download now says that it has ended, in the same write as its receipt, and a receipt with no such end leaves the hold to run out.

**Sequence numbers.** A lead said that a second receive's higher numbers can outrank a running download's progress. They did, until the download next read the record, which is within a minute and so mattered only with fast timers.
A node now counts progress that its author brings, also if it has no place for it. A download that reads that its key's hold has ended signs again at once.
