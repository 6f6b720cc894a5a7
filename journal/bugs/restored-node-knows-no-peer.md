# A restored record node stayed in an epoch whose other nodes were gone
- Rows: none (a tester's find, and a lead)
- Scripts: none
- Tests: TestBackupsAndInvitesOutlastTheRecordNodesThatTheyName, TestAnOperatorCanActOnWhatTheCommandsSay
- State: mended
- Cost: one new call among record nodes

**Found** by a model that tested the operator's steps. A node that was restored from its first backup, after the other four had been replaced, said "catching up" for ever, though all four called it.

**Cause.** It looks for later epochs only at the addresses that it knows, and a call does not say where its caller listens.

**Fix.** A node whose merge is refused in that way gives the peer the epochs, one at a time. They prove themselves, as when they are asked for.

**The way out was misnamed too.** `doctor` said to run `network update FILE`, which without `--dir` changes only the user's home, and said "The network is known". Both now say that a node needs `--dir`. The exit code stays 0, since that is also the step of a user who has not joined.
