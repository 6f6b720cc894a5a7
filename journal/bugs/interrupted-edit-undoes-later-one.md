# An interrupted or simultaneous edit undid one that had exited 0
- Rows: A15
- Scripts: none
- Tests: TestAnInterruptedEditUndoesNoLaterOne, TestOnlyOneOfTwoAddsPutsAPersonInAHouse, TestAnEditOutranksAnEarlierOneThatArrivesLater, TestNoNamingMovesAPersonToAnotherHouse, TestNothingIsPromisedWhileACancellationMayYetArrive
- State: mended
- Cost: optional fields in a read and in a node's notes, so record nodes upgrade first; an edit's reads also carry the edits that are open. After an interrupted `cancel` a delivery takes no more promises

A model that tested the record found it. An edit had its votes and had reached one node, which went away. The next edit tied with it, or wrote nothing, and exited 0. The node came back, and the data was deleted or a revoked recipient got it.

An edit was numbered by the record alone. Now the sender's read also returns the proposals that each node has voted for, lapsed ones too. Any that had a quorum is known to an honest node of the read, and they bear the sender's signature, so no liar can invent one.
An edit outranks them all. `revoke` writes if a naming is open, and `add` if a revocation is. A rerun of the same edit still reuses its statements, and so no limit.

For one person in two houses, a node refuses a naming that its record contradicts, and `add` looks afterwards for a rival that is on record or open.
Refusing on open proposals alone was the first idea. A split vote would then have blocked both houses until those lapsed.

**The first fix left out `cancel`.** A tester interrupted one in the same way. `expire` and a repeated send then exited 0, and the data was deleted. Nothing outranks a cancellation, so a node that has voted for one now votes for no promise.
An edit says why, and a repeated send makes a new delivery. Finishing the cancel instead was not taken: the user may have interrupted it to save the only copy.
