# Data was deleted under a download that a lease should have covered
- Rows: A8
- Scripts: shorter-keep-ends-a-running-lease, stopped-download-is-deleted-before-30-minutes, second-receive-deletes-under-the-first
- Tests: TestNoOrderOfShorterTermsReleasesUnderALease, TestLeasesAfterShorterTermsKeepTheirLimit, TestALeaseCoversTheProgressSinceItsLastRenewal, TestAReceiveHasALeaseBeforeItHasTheFileList
- State: mended, except for the first half second of a package of up to 64 KiB
- Cost: data stays for up to 45 minutes after a download, not 30. With a keep under 30 minutes that holds for every package over 64 KiB, and a receive makes one more write

Found by models that tested leases. There were three causes.

**A shorter keep.** Leases may add 72 hours to the time when the data is due to go. `expire --keep 0`, given days after the last receipt, put that time so far back that the 72 hours were over. A node now notes when it learned of new terms, and the limit counts from then at the earliest. A shorter `--expires` of format 1 had the same fault. Stores without the note read as before.

The release model knew only promises that put a release off. It now also starts from a leased record, with shorter terms as the statement at stake. Before the fix, 125 of its 749 worlds released the data, and now none does.

**A stopped download.** The 30 minutes ran from the last report, and a download reports every 10. Nodes now hold the data for 45 minutes. Forty would have been a minute short, since a recipient looks at its progress only once a minute. A last report at Ctrl-C would not cover a reboot or a dropped line.

**A second receive.** With a short keep, a receive waited half a second before it took its lease, so that a tiny package needed none. It now takes it at once, unless the package has at most 64 KiB.

We first took it at once for every package. Then no release could follow a receipt within 45 minutes. The search of who has what waited minutes for each release, and the test of a revocation that races a release never met one. Those guard against worse losses than what is left: a tiny download that stalls in its first half second, while its own key signs elsewhere and so has the files.
