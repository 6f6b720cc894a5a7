# A deputy's dead cancel returns when she is named again
- Rows: new
- Scripts: renamed-deputys-dead-cancel-returns
- Tests: TestAnOverruledCancelStaysDeadWhenSheIsNamedAgain, TestACancelWithOneVoteEndsWithTheRemoval
- State: mended, unless the only node with her vote is down during the removal
- Cost: `deputy remove` asks every node once more about each live delivery, and waits up to 2 s for a silent one. Named again, she can't cancel that one delivery. Each dead cancel takes one of the member's 200 places, up to half of them

A model that tested the fix in removal-revives-a-failed-edit.md found it, and that fix caused it. Before, `deputy remove` finished the cancel, which was worse.

Her cancel has one vote when her removal is settled. Each node that restarts adopts it, in case it had voted and forgotten. Once she is named again, all nodes show it, so `add` and every later `deputy remove` exit 1.

The tester's idea was to adopt no cancel of a deputy whose removal is settled. That fails if the restarts come after she is named again. Forgetting the votes is unsafe, since she could add new ones to those that she has kept.

So the statement itself dies: no node votes for it again, and none heeds it. A list in the deputation would have been plainest, but older programs can't read a deputation with a new field, nor a cancel with another number. The removal therefore also removes a stand-in, a hash of her id and the delivery's. Every release stores and merges that, and takes it for some stranger who is no deputy.
