# Data was deleted under a download that a lease should have covered
- Rows: A8
- Scripts: shorter-keep-ends-a-running-lease, stopped-download-is-deleted-before-30-minutes, second-receive-deletes-under-the-first, quick-download-takes-no-lease
- Tests: TestNoOrderOfShorterTermsReleasesUnderALease, TestLeasesAfterShorterTermsKeepTheirLimit, TestALeaseCoversTheProgressSinceItsLastRenewal, TestAReceiveHasALeaseBeforeItHasTheFileList, TestTheDataStaysAfterTheQuickestDownload
- State: mended; [a download that finishes](../lease-for-each-download.md) has since ended its own lease
- Cost: data stays for up to 45 minutes after any download, however small the package. Each download signs one more statement. A quick part, or a quick second fetch, waits one more round trip

Found by models that tested leases. There were three causes.

**A shorter keep.** Leases may add 72 hours to the time when the data is due to go. `expire --keep 0`, given days after the last receipt, put that time so far back that the 72 hours were over. A node now notes when it learned of new terms, and the limit counts from then at the earliest. A shorter `--expires` of format 1 had the same fault. Stores without the note read as before.

The release model knew only promises that put a release off. It now also starts from a leased record, with shorter terms as the statement at stake. Before the fix, 125 of its 749 worlds released the data, and now none does.

**A stopped download.** The 30 minutes ran from the last report, and a download reports every 10. Nodes now hold the data for 45 minutes. Forty would have been a minute short, since a recipient looks at its progress only once a minute. A last report at Ctrl-C would not cover a reboot or a dropped line.

**A second receive.** With a short keep, a receive waited half a second before it took its lease, so that a tiny package needed none. It now takes it at once.

The first fix did that too, and was cut back to packages over 64 KiB. No release could follow a receipt within 45 minutes, so the search of who has what waited minutes for each, and the test of a revocation that races a release never met one. That kept a loss for the tests' sake. Another model then found that a quick download under a long keep took no lease at all, so `expire --keep 0` released the data at once.

Now every download signs progress as it begins. If it ends before that is on record, the statement goes in the same write as the receipt, which costs no round trip.

The tests reach their moments in other ways. The race of a revocation runs at a time scale at which the lease ends before the keep does. The end of an earlier version is aimed at the end of its lease. A rerun meets a release through a recipient who has the file already, and so downloads nothing. The search just waits, and takes five minutes.
