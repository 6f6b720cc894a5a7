# Queries gave up though a quorum was running
- Rows: K2, X9
- Scripts: query-gives-up-beside-a-quorum, full-node-cuts-off-a-slow-one
- Tests: TestARoundDoesNotWaitForAFrozenNodeOnceAnotherIsBack, TestALongListingGoesOnWhileItsRecordsCome, TestANodeThatCannotWriteCutsOffNoSlowOne
- State: partly: in three of 60 fault runs, on a machine at load 200 to 450, queries still gave up or took 16 s; no script shows that
- Cost: a call a second to a node that is down, while a round waits for a silent one

Listed by a model that read the journal and the fault runs.

**One frozen node and one restart.** A round asked each node once. If one was restarting just then, the round waited for the frozen one for 10 to 12 s, and a query has 11.
The round now looks each second whether the node that failed serves again, and then ends, so that the next try has its quorum.
Ending it after a fixed wait was not taken: beside a dead node, that would cut off a slow one at every try.
**Wrong guesses.** A node first counted as back only if a look had found it away. A starting node holds a call for a second, so that look often succeeded.
Without that look, a node with a full disk counted as back, and a tester showed that it then cut off a slow one at every try. A starting node now says so, and no other refusal is waited out.

**The first `inbox` of thousands.** Records that arrived gave a list no more time. A list of over 256 unread records now goes on while they keep coming. A shorter one keeps its 11 s.

**Not a bug.** A query on a machine that does not run it can pass any limit. The time in which it checks signatures, and that of its bytes, are outside the 15 s, as the promise says.
