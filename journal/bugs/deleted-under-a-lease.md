# Data was deleted under a download that a lease should have covered
- Rows: A8
- Scripts: shorter-keep-ends-a-running-lease, stopped-download-is-deleted-before-30-minutes, second-receive-deletes-under-the-first
- Tests: TestNoOrderOfShorterTermsReleasesUnderALease, TestLeasesAfterShorterTermsKeepTheirLimit, TestALeaseCoversTheProgressSinceItsLastRenewal, TestAReceiveHasALeaseBeforeItHasTheFileList
- State: mended
- Cost: data stays for up to 45 minutes after a download, not 30. With a keep under 30 minutes that holds for tiny packages too, and a receive makes one more write

Found by models that tested leases. There were three causes.

**A shorter keep.** Leases may add 72 hours to the time when the data is due to go. `expire --keep 0`, given days after the last receipt, put that time so far back that the 72 hours were over. A node now notes when it learned of new terms, and the limit counts from then at the earliest. A shorter `--expires` of format 1 had the same fault. Stores without the note read as before.

The release model knew only promises that put a release off. It now also starts from a leased record, with shorter terms as the statement at stake. Before the fix, 125 of its 749 worlds released the data, and now none does.

**A stopped download.** The 30 minutes ran from the last report, and a download reports every 10. Nodes now hold the data for 45 minutes. Forty would have been a minute short, since a recipient looks at its progress only once a minute. A last report at Ctrl-C would not cover a reboot or a dropped line.

**A second receive.** With a short keep, a receive waited half a second before it took its lease, so that a tiny package needed none. It now takes it at once. We considered keeping the wait for packages of one piece, but a stalled line makes any package slow.
