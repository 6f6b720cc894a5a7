# Record nodes that could not write took a download for silent
- Rows: none (a lead, and a tester's find)
- Scripts: none
- Tests: TestADownloadKeepsTheDataWhileTheRecordNodesCannotWrite, TestATermEndsThoughANodeIsDownAndOneCannotDialAnother, TestTheClockStandsWhileNoProgressCouldGetOnRecord
- State: mended
- Cost: Every term runs late by the time that the nodes could not write, were changing epoch, or had no quorum.

**Found by** a model that read the record node, and shown by another that tested the operator's tools.

**How it showed.** The disks of four or five nodes took no writes for longer than the patience. The moment they were back, the data was released under a download that had reported all along. An upload was abandoned in the same way.

**Cause.** The clock ran while the node refused every statement.

**Fix.** It stands while the node can't write, is catching up, has closed, or reaches no majority. The last covers an outage of the nodes' own network. A fault between a recipient and all nodes, while they reach each other, still looks like silence.

**Wrong guess.** The clock first stood whenever the node itself reached no quorum. A tester showed that one dead node and one cut link then stopped every term for good, though all calls worked.
A majority is enough: a release needs a quorum of votes, and one of those is from a node that was down or in the smaller part. Outages that move from pair to pair for hours can still add up to a silence.
