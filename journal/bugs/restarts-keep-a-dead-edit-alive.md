# Restarts kept a failed edit alive
- Rows: new
- Scripts: restarts-keep-a-dead-edit-alive
- Tests: TestRestartsDoNotKeepAnUnfinishedEditOpen, TestNoOrderOfRestartsProlongsAnUnfinishedEdit, TestAPeerThatGivesNoAgeRevivesNoLapsedEdit
- State: mended
- Cost: one optional field in a merge, which older nodes ignore

Found by a model that let an `expire` reach two record nodes only, and then restarted one node each day. The delivery expired on day 5, and its data stayed until day 10.

A starting node adopts its peers' open proposals, in case it voted for one and forgot. It gave each a fresh 72 hours, even one that had already lapsed there. So the nodes passed the proposal round, and it held back the release.

A merge now carries each proposal's age, and a node adopts no edit that has lapsed there. The second rule alone looked enough at first, but five nodes could then still take 72 hours each. It stays for peers of an earlier version, which give no age.

A liar can give too high an age, and so make a starting node give up a proposal at once. That is a lapse, against which the third release rule protects the sender. The release model was run with ages, and found no sender who is told yes beside a release. An age can be more than a new node's clock has run, and the sum that limits a deadline overflowed for such a start, so that was mended too.
