# Queries gave up though a quorum was running
- Rows: K2, X9
- Scripts: full-node-cuts-off-a-slow-one
- Tests: TestARoundDoesNotWaitForAFrozenNodeOnceAnotherIsBack, TestALongListingGoesOnWhileItsRecordsCome, TestANodeThatCannotWriteCutsOffNoSlowOne, TestWorkThatIsShortOfCPUBeginsOnlyAsEarlierWorkEnds, BenchmarkACrowdAtStarvedRecordNodes, TestAQueryDoesNotWaitForAFrozenRecordNodeOnceAQuorumIsBack
- State: mended: record nodes that are short of CPU answer as many as they can, and tell the rest that they are busy
- Cost: a call a second to a node that is down, while a round waits for a silent one

Listed by a model that read the journal and the fault runs.

**One frozen node and one restart.** A round asked each node once. If one was restarting just then, the round waited for the frozen one for 10 to 12 s, and a query has 11.
The round now looks each second whether the node that failed serves again, and then ends, so that the next try has its quorum.
Ending it after a fixed wait was not taken: beside a dead node, that would cut off a slow one at every try.
**Wrong guesses.** A node first counted as back only if a look had found it away. A starting node holds a call for a second, so that look often succeeded.
Without that look, a node with a full disk counted as back, and a tester showed that it then cut off a slow one at every try. A starting node now says so, and no other refusal is waited out.

**The first `inbox` of thousands.** Records that arrived gave a list no more time. A list of over 256 unread records now goes on while they keep coming. A shorter one keeps its 11 s.

## Starved record nodes

In fault runs on shared cores, `status` gave up beside a quorum, and `inbox` took up to 24 s. That was first only inferred to be the machine's load. It has now been measured.

- **The nodes wait for a core.** In seed 92003 on three shared cores, the threads of seven record nodes ran for 4.4 s in five seconds, and waited for a core for 104 s (`/proc/*/task/*/schedstat`). Their profile is flat: handshakes take 14%, and signatures 11%.
- **They then waste what they get.** A node serves all callers side by side, and a query takes several rounds. So each query gets a part of its work done before it gives up, and the lab's users ask again. In one run that lasted for 90 s, among 110 clients.
- **A script showed it without faults.** Nodes with a sixtieth of a core answer one user 35 times in 11 s. Of 150 users at once, they answered one and none in two runs. With the core to themselves they answer all in 2 s.
- **No fix caused it.** Commit da7122e answers 41 times, and then one of 150. On the same three cores it broke `silent` or `hang` 201 and 25 times in seeds 92003 and 91019, where 8591c22 did 359 and 143 times. Those are single runs beside other work, so they neither show nor rule out that it has become worse.
- **Past 15 s.** By reading, a list does not count the time in which it checks signatures or gets bytes. That is measured by the clock, so it includes the wait for a core. Of 159 such `inbox` commands, 113 then answered. One verdict on the page took 41 s, before the page's queries had one deadline.

A node has to finish its earlier callers before it greets new ones. No fix was built at first, since it can't tell when a query is over, and callers who stay idle must not keep others out.
Callers now [take turns](../taking-turns.md). A list can still pass 15 s where the user's own machine is starved, since its own checks don't count against its time.
