# A rerun and `add` said nothing of a withdrawn recipient
- Rows: new
- Scripts: none
- Tests: TestARerunAndAnAddNameAWithdrawnRecipient, TestAnEditGivesTheFilesToThoseItNames
- State: mended
- Cost: one more round trip to the record nodes in a rerun, and in an `add` of someone who is awaited already

A model found it while it checked clients' records against the promises. After a recipient's invite was withdrawn, the same `send` said "safe to go offline" and no more, and so did an `add` of that person. Nobody could receive the delivery.

**Cause.** Only those who are missing from the record are looked up, so that one withdrawn recipient can't keep a resumed upload from the others.

**Fix.** Both commands ask which of the awaited are withdrawn, as `status` does, and name them. A first draft had `add` exit 2. That was dropped: the person is on record, the copies are safe, and a repeated `add` that changes nothing has always exited 0.
